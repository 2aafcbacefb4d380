# shellcheck shell=bash
# Locates the JDK and Maven. Sourced by the other scripts in this directory.

readonly REQUIRED_JAVA_VERSION=25

fail() {
  echo "baton: $*" >&2
  exit 2
}

# Sets "version" to the major version of the JDK in directory $1, or to 0 if it is not a JDK. It starts
# no process, because every command calls it several times.
read_jdk_version() {
  local line
  version=0
  if [[ -x $1/bin/javac && -r $1/release ]]; then
    while read -r line || [[ -n $line ]]; do
      [[ ! $line =~ ^JAVA_VERSION=\"([0-9]+) ]] || version=${BASH_REMATCH[1]}
    done <"$1/release"
  fi
}

# Exports JAVA_HOME as the first JDK of the required version, or else the first newer one.
select_jdk() {
  local candidates=("${JAVA_HOME:-}") javac candidate version newer_jdk=
  while read -r javac; do
    javac=$(readlink -f "$javac")
    candidates+=("${javac%/*/*}")
  done < <(type -aP javac)
  candidates+=(
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk*
    {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home
    "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* "${HOME:-}"/.jdks/*
  )
  for candidate in "${candidates[@]}"; do
    read_jdk_version "$candidate"
    if ((version == REQUIRED_JAVA_VERSION)); then
      export JAVA_HOME=$candidate
      return
    elif ((version > REQUIRED_JAVA_VERSION)); then
      newer_jdk=${newer_jdk:-$candidate}
    fi
  done
  [[ -n $newer_jdk ]] ||
    fail "JDK $REQUIRED_JAVA_VERSION was not found in JAVA_HOME, on PATH or in the usual directories." \
      "Install it, or set JAVA_HOME to its directory."
  export JAVA_HOME=$newer_jdk
}

# Exits unless program $1 is on PATH. $2 says what to install.
require_program() {
  command -v "$1" >/dev/null || fail "$1 was not found on PATH. Install $2."
}
