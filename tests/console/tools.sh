# shellcheck shell=bash
# Sourced by run and lint: moves to the repository's root, and installs package.json's tools.
# shellcheck source=scripts/toolchain.sh
source "$(dirname "${BASH_SOURCE[0]}")/../../scripts/toolchain.sh"
command -v npm >/dev/null || need_packages nodejs npm
if [ ! tests/console/node_modules/.package-lock.json -nt tests/console/package-lock.json ]; then
  npm ci --prefix tests/console --ignore-scripts --no-audit --no-fund --silent
fi
