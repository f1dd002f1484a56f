# shellcheck shell=bash
# Sourced after toolchain.sh: puts a Python with tests/requirements.txt installed on the PATH.
if ! cmp -s tests/requirements.txt .tools/python/requirements.txt; then
  python3 -c 'import ensurepip' 2>/dev/null || need_packages python3 python3-venv
  python3 -m venv .tools/python
  .tools/python/bin/pip install --quiet --disable-pip-version-check -r tests/requirements.txt
  cp tests/requirements.txt .tools/python/
fi
PATH="$PWD/.tools/python/bin:$PATH"
