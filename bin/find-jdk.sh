# shellcheck shell=bash
# Sourced by the scripts that need a JDK or Maven.

readonly MIN_JDK_VERSION=25

# Succeeds if directory $1 is a JDK of at least MIN_JDK_VERSION. Reads its release file, to avoid starting a JVM.
is_supported_jdk() {
  [[ -x $1/bin/java && -x $1/bin/javac && -r $1/release ]] || return 1
  [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= MIN_JDK_VERSION))
}

# Exports JAVA_HOME as the first supported JDK among the arguments.
select_jdk() {
  local candidate
  for candidate in "$@"; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

# Exports JAVA_HOME, or fails if no supported JDK is installed.
find_jdk() {
  select_jdk "${JAVA_HOME:-}" && return 0
  local java
  if java=$(command -v java) && java=$(readlink -f "$java"); then
    select_jdk "${java%/bin/java}" && return 0
  fi
  select_jdk /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* \
    {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* "${HOME:-}"/.jdks/* \
    "${HOME:-}/.cache/seatlog/jdk/lib/jvm"
}

require_jdk() {
  find_jdk && return 0
  cat >&2 <<MESSAGE
seatlog: found no JDK $MIN_JDK_VERSION or later (JAVA_HOME=${JAVA_HOME:-unset}). Install one, or set JAVA_HOME to one:
  Debian 13, Ubuntu   sudo apt-get install openjdk-$MIN_JDK_VERSION-jdk-headless
  macOS               brew install openjdk
  SDKMAN              sdk install java $MIN_JDK_VERSION-tem
  micromamba          micromamba create -p ~/.cache/seatlog/jdk -c conda-forge openjdk=$MIN_JDK_VERSION
MESSAGE
  exit 1
}

require_maven() {
  command -v mvn >/dev/null && return 0
  echo "seatlog: the build needs Maven 3.8 or later on PATH: 'sudo apt-get install maven' or 'brew install maven'" >&2
  exit 1
}
