# shellcheck shell=bash
# Sourced by scripts that run libpq's programs.

# Usage: logged_in URL COMMAND...
# Gives the command the URL as its last argument, but the password in its environment, which other users cannot see.
logged_in() {
  if [[ $1 =~ ^([a-z]+://[^:@/]*):([^@]*)(@.*)$ ]]; then
    local password
    printf -v password %b "${BASH_REMATCH[2]//%/\\x}"
    PGPASSWORD=$password "${@:2}" "${BASH_REMATCH[1]}${BASH_REMATCH[3]}"
  else
    "${@:2}" "$1"
  fi
}
