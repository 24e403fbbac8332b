#!/bin/bash
# sweep.sh BINARY RATE: one short run for each variant of the event loop's settings.
mkdir -p /tmp/loop; b=$(realpath $1); export DISK=1 W=4 D=8
for v in "A=1|" "A=1|--pin" "FSLICE=100|" "FSLICE=100 FREE=0|" "FSLICE=100 SLICE=300|" "P=150 R=300|" "P=350 R=600|" "MIGRATE=0|" "A=1|--shards 5"; do
  echo "$v $(python3 probe.py "${v%|*} $b $2 ${v#*|}" 2>&1 | grep -oE '(p50|p99|cpu|ok)=\S+|(shard|flusher) [0-9.]+\+\S+|late \S+ \S+|p99s.*|conf \[\([^)]*' | tr -d ',[(' | tr '\n' ' ')"
done
