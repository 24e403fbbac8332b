version: v2
clean: true
inputs:
  - directory: ../../proto
    paths: [../../proto/kore/v1/call.proto]
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - forceLong=bigint
      - importSuffix=.js
      - outputJsonMethods=false
      - useExactTypes=false
      - comments=false
