#!/bin/bash
# turn.sh FLAGS: one run with the checkout's own build. The first two runs are traced.
here=$(dirname "$0"); n=$(( $(cat $here/turn 2>/dev/null || echo 0) + 1 )); echo $n > $here/turn
[ $n = 1 ] && grep -m1 'model name' /proc/cpuinfo
[ $n -le 2 ] && export TRACE=1 && { [ -e /sys/kernel/tracing/trace ] || mount -t tracefs nodev /sys/kernel/tracing; }
mkdir -p /tmp/lab; python3 $here/run.py target/release/kore /tmp/lab "$@"
