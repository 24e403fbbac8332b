#!/bin/sh
# Writes src/kore/v1 from proto/. The compiler is old on purpose: its version is the oldest Protobuf
# runtime that can load the result. It needs Python 3.13 or earlier.
set -eu
cd "$(dirname "$0")"
tools=../../target/sdk/python-protoc
python3 -m venv $tools
$tools/bin/pip install -q grpcio-tools==1.66.2
for name in batch call cluster group options outcome recovery scan stream user; do
    $tools/bin/python -m grpc_tools.protoc -I ../../proto --python_out=src --pyi_out=src kore/v1/$name.proto
done
