# shellcheck shell=bash
# Provides the programs that the checks need. Sourced by bin/verify, after toolchain.sh.

readonly REQUIRED_NODE_VERSION=20
tools_directory=${XDG_CACHE_HOME:-${HOME:-$PWD}/.cache}/baton/tools

# Each entry is a program or an absolute path, and the Debian package that provides it.
# These packages work only when they are installed, which needs root.
system_requirements=(mvn:maven npm:npm gcc:gcc /usr/include/stdio.h:libc6-dev /usr/bin/python3:python3)
# These are extracted to tools_directory, which needs no privileges and starts no service.
tool_requirements=(
  shellcheck:shellcheck spin:spin black:black flake8:flake8 mypy:mypy promtool:prometheus
  clang-format:clang-format clang-tidy:clang-tidy
)
[[ -n ${CHROMIUM:-} ]] || tool_requirements+=(chromium:chromium)
[[ $OSTYPE != linux* ]] || tool_requirements+=(ip:iproute2 nft:nftables)

# Sets missing_programs and missing_packages to the unmet requirements among the arguments.
find_missing() {
  local requirement program
  missing_programs=() missing_packages=()
  for requirement; do
    program=${requirement%:*}
    if [[ $program == /* ]]; then
      [[ -e $program || ! -e /etc/debian_version ]] && continue
    elif command -v "$program" >/dev/null; then
      continue
    fi
    missing_programs+=("$program")
    missing_packages+=("${requirement#*:}")
  done
  ((${#missing_programs[@]} > 0))
}

install_missing_packages() {
  local apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  echo "baton: installing ${missing_packages[*]}" >&2
  command -v "${apt_get[0]}" >/dev/null && "${apt_get[@]}" update &&
    "${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"
}

# Also extracts the dependencies that the system lacks. APT uses a temporary package index.
extract_missing_packages() (
  echo "baton: extracting ${missing_packages[*]} to $tools_directory" >&2
  apt_directory=$(mktemp -d) || exit
  trap 'rm -rf "$apt_directory"' EXIT
  # Under root, APT downloads as the user _apt.
  chmod 755 "$apt_directory"
  mkdir -p "$apt_directory"/{lists,archives}/partial "$tools_directory"/{bin,root} || exit
  apt_get=(apt-get -qq -o "Dir::State::Lists=$apt_directory/lists" -o "Dir::Cache=$apt_directory")
  "${apt_get[@]}" update || exit
  packages=$("${apt_get[@]}" install --simulate --reinstall --no-install-recommends \
    "${missing_packages[@]}" | awk '$1 == "Inst" { print $2 }') || exit
  ((EUID != 0)) || chown _apt "$apt_directory/archives"
  cd "$apt_directory/archives" && xargs "${apt_get[@]}" download <<<"$packages" || exit
  for package_file in *.deb; do
    dpkg --extract "$package_file" "$tools_directory/root" || exit
  done
)

# Writes the launcher of the extracted program $1. Only that program uses the extracted libraries.
write_launcher() {
  local root=$tools_directory/root launcher=$tools_directory/bin/$1 program library_path
  # Debian's own launcher of Chromium has absolute paths.
  program=$(PATH=$root/usr/lib/chromium:$root/usr/bin:$root/bin:$root/usr/sbin type -P "$1") ||
    fail "$1 is in none of the packages that were extracted to $root."
  library_path=$(printf '%s:' "$root"{/usr,}/lib/"$(gcc -print-multiarch)"{,/pulseaudio})
  local environment=("LD_LIBRARY_PATH=${library_path%:}")
  environment+=("PYTHONPATH=$root/usr/lib/python3/dist-packages")
  [[ ! -e $root/etc/fonts/fonts.conf ]] || environment+=("FONTCONFIG_SYSROOT=$root")
  printf '#!/usr/bin/env bash\nexec env %s"$@"\n' "$(printf '%q ' "${environment[@]}" "$program")" \
    >"$launcher"
  chmod +x "$launcher"
}

provide_programs() {
  local program node_version
  export PATH=$PATH:/usr/sbin:/sbin:$tools_directory/bin
  if [[ ! -e /etc/debian_version ]] &&
    find_missing "${system_requirements[@]}" "${tool_requirements[@]}"; then
    fail "not found on PATH: ${missing_programs[*]}. Install them; the automatic setup needs Debian."
  fi
  if find_missing "${system_requirements[@]}"; then
    install_missing_packages ||
      fail "cannot install packages. Run as root: apt-get install ${missing_packages[*]}"
  fi
  if find_missing "${tool_requirements[@]}"; then
    extract_missing_packages ||
      fail "cannot download and extract ${missing_packages[*]}. Install these packages."
    for program in "${missing_programs[@]}"; do
      write_launcher "$program"
    done
  fi
  require_program "${CHROMIUM:-chromium}" "Chromium, or correct CHROMIUM"
  node_version=$(node --print process.versions.node)
  ((${node_version%%.*} >= REQUIRED_NODE_VERSION)) ||
    fail "node has the version $node_version. Install Node.js $REQUIRED_NODE_VERSION or later."
}
