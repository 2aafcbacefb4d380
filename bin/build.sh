# shellcheck shell=bash
# Builds the jars of the checkout in $root. Sourced by bin/baton; a distribution does not have it.

library_directory=${root:?}/baton-cli/target/lib
# Exists after a successful build. Its modification time is the start of that build.
build_stamp=$library_directory/.built

is_build_current() {
  [[ -f $build_stamp ]] &&
    [[ -z $(find "$root"/pom.xml "$root"/baton-*/{pom.xml,src/main} \
      "$root"/examples/atomic-broadcast/src/main -newer "$build_stamp" -print -quit 2>/dev/null) ]]
}

# Locks file descriptor 9 until it is closed. macOS has no flock command.
lock_build() {
  if command -v flock >/dev/null; then
    flock 9
  else
    perl -MFcntl=:flock -e 'open(my $file, ">&=", 9) or die $!; flock($file, LOCK_EX) or die $!'
  fi
}

build_jars() {
  local log=$root/target/build.log
  require_program mvn "Apache Maven 3.8 or later"
  echo "baton: building (needed once after each source change)" >&2
  touch "$root/target/build.started"
  rm -rf "$library_directory"
  if ! (cd "$root" && mvn -B -q -Dquick -Dmaven.test.skip -pl baton-cli -am package) \
    </dev/null >"$log" 2>&1; then
    head -n 30 "$log" >&2
    fail "the build failed. Its output is in $log."
  fi
  mv "$root/target/build.started" "$build_stamp"
}

build_if_stale() {
  if ! is_build_current; then
    mkdir -p "$root/target"
    {
      lock_build
      is_build_current || build_jars
    } 9>"$root/target/build.lock"
  fi
}
