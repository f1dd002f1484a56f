# shellcheck shell=bash
# Sourced by the other scripts: moves to the repository's root and makes sure of cargo and a C compiler.
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin:$PWD/.tools/cargo/bin"

# Installs Debian packages that are missing.
need_packages() {
  local missing=() package sudo=()
  command -v apt-get >/dev/null || { echo "install the equivalents of: $*" >&2; return 0; }
  for package in "$@"; do
    dpkg-query -W -f '${Status}' "$package" 2>/dev/null | grep -q 'ok installed' || missing+=("$package")
  done
  [ ${#missing[@]} -gt 0 ] || return 0
  [ "$(id -u)" = 0 ] || sudo=(sudo)
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}" >/dev/null
}

command -v cc >/dev/null || need_packages gcc libc6-dev
if ! command -v cargo >/dev/null; then
  command -v curl >/dev/null || need_packages curl ca-certificates
  curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path --default-toolchain none
  rustup toolchain install
fi
