#!/bin/sh
# Patches and reboots the hosts in turn. See docs/patching.md.
set -eu
wait_until_healthy() { kore cluster status --wait 30m; }

# The cluster is healthy again without a host once its replicas are rebuilt elsewhere.
answering() { kore cluster status --json | grep -oE '"state":"(up|draining|removing)"' | wc -l; }
wait_until_back() {
  for _ in $(seq "${BACK_WITHIN_SECONDS:-1800}"); do
    [ "$(answering)" -lt "$nodes" ] || return 0
    sleep 1
  done
  echo "$host has not come back, so no other host is patched" >&2
  return 1
}

wait_until_healthy
nodes=$(answering)
for host in "$@"; do
  # shellcheck disable=SC2029 # PATCH is set on this side.
  ssh "$host" "${PATCH:?name the command that patches a host}"
  wait_until_back
  wait_until_healthy # The patch may have taken long, and another node may have failed meanwhile.
  ssh "$host" systemctl stop kore
  ssh "$host" systemctl reboot || test $? = 255 # The reboot may cut the connection.
  wait_until_back
  wait_until_healthy
done
