#!/bin/bash
# Prints the CPU of three idle nodes, for the old and the new build in turn.
used() { for p in $(cat /proc/$1/task/*/children); do cat /proc/$p/task/*/schedstat; done | awk '{s+=$1} END {printf "%.0f", s/1e6}'; }
for kore in ../start/target/release/kore target/release/kore; do
  d=$(mktemp -d); $kore dev --nodes 3 --dir $d >/dev/null 2>&1 & p=$!; sleep 7; echo -n "$kore idle, ms of CPU in 2 s:"
  for _ in 1 2 3; do a=$(used $p); sleep 2; echo -n " $(( $(used $p) - a ))"; done; echo; kill -INT $p; sleep 0.5; kill $p 2>/dev/null; wait $p; rm -rf $d
done
