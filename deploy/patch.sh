#!/bin/sh
# Patches and reboots the hosts in turn. See docs/patching.md.
set -eu
wait_until_healthy() { kore cluster status --wait 30m; }

wait_until_healthy
for host in "$@"; do
  # shellcheck disable=SC2029 # PATCH is set on this side.
  ssh "$host" "${PATCH:?name the command that patches a host}"
  wait_until_healthy # The patch may have taken long, and another node may have failed meanwhile.
  ssh "$host" systemctl stop kore
  ssh "$host" systemctl reboot || test $? = 255 # The reboot may cut the connection.
  wait_until_healthy
done
