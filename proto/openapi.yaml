openapi: 3.1.0
info:
  title: Kore
  version: "1"
  summary: Atomic batches, gets and tails, over HTTP and JSON.
  description: |
    Any node takes any request, and forwards it if it must. A batch has one of four outcomes:
    committed (200), aborted (409), unknown (504) or not attempted (any other error with a body from
    Kore). The field `outcome` says the same.
    If no response from Kore comes at all, the outcome is unknown.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7480
security:
  - token: []
  - login: []
  - {}
paths:
  /v1/batch:
    post:
      operationId: commitBatch
      summary: Commits a batch atomically.
      parameters:
        - name: Idempotency-Key
          in: header
          description: The batch is applied at most once under this key, and a retry gets the first final outcome. It needs Idempotency-First-Sent, or else an explicit Idempotency-Keep.
          schema: { type: string, minLength: 1, maxLength: 256 }
        - name: Idempotency-First-Sent
          in: header
          description: When the batch was first sent. Every retry must repeat it. Once Idempotency-Keep has passed since then, the batch is not run, and is unknown as too_old.
          schema: { type: string, format: date-time }
        - name: Idempotency-Keep
          in: header
          description: How long the key is remembered from its first send. Without Idempotency-First-Sent it must be given, and be at least 10m, and a retry after that time is applied again. If it is left out, a batch is refused when one with its first send may have been forgotten.
          schema: { type: string, default: 24h }
        - name: Kore-Request-Id
          in: header
          description: To retry a batch that was sent without a key, the `request_id` of its response.
          schema: { type: string, pattern: "^[0-9a-f]{32}$" }
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Batch" }
            example:
              parts:
                - if_absent: { table: orders, key: order/42 }
                - put: { table: orders, key: order/42, value: paid }
                - append: { stream: payments, key: merchant-9, value: "order/42:paid" }
      responses:
        "200":
          description: Committed. It was applied once, and is on a majority's disks.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "409":
          description: Aborted. Nothing was written, and nothing ever will be under this ID.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
        "504": { $ref: "#/components/responses/Unknown" }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/batch/outcome:
    get:
      operationId: inspectBatch
      summary: Looks up a batch's outcome by its request ID, and changes nothing.
      parameters:
        - { name: Idempotency-Key, in: header, description: The key that the batch was sent with., schema: { type: string } }
        - { name: Idempotency-First-Sent, in: header, description: "The time that the batch was sent with. If that is longer ago than Idempotency-Keep, an ID with no commit is unknown, as too_old.", schema: { type: string, format: date-time } }
        - { name: Idempotency-Keep, in: header, description: The time to keep that the batch was sent with., schema: { type: string, default: 24h } }
        - { name: Kore-Request-Id, in: header, description: Or the ID that a node generated for it., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The batch committed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "409":
          description: The batch was aborted or cancelled, and nothing will be written under this ID.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
        "404":
          description: The ID has no outcome so far, and `reason` is `no_outcome`. This is not final.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
        "504": { $ref: "#/components/responses/Unknown" }
        default:
          description: A mistake in the request or its token. It says nothing about the batch, so `outcome` is `unknown`.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
  /v1/batch/cancel:
    post:
      operationId: cancelBatch
      summary: Aborts a request ID unless it has an outcome, and returns the batch's final outcome.
      parameters:
        - { name: Idempotency-Key, in: header, description: The key that the batch was sent with., schema: { type: string } }
        - { name: Idempotency-First-Sent, in: header, description: "The time that the batch was sent with. If that is longer ago than Idempotency-Keep, an ID with no commit is unknown, as too_old.", schema: { type: string, format: date-time } }
        - { name: Idempotency-Keep, in: header, description: The time to keep that the batch was sent with. A key needs it and Idempotency-First-Sent to be cancelled., schema: { type: string } }
        - { name: Kore-Request-Id, in: header, description: Or the ID that a node generated for it., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The batch committed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "409":
          description: The batch was aborted or cancelled, and nothing will be written under this ID.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
        "504": { $ref: "#/components/responses/Unknown" }
        default:
          description: A mistake in the request or its token. It says nothing about the batch, so `outcome` is `unknown`.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
  /v1/tables:
    get:
      operationId: listTables
      summary: The tables that the caller may read. It needs the control group.
      responses:
        "200":
          description: In order of their names.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables:
                    type: array
                    items:
                      type: object
                      required: [name]
                      properties:
                        name: { type: string }
                        change_stream: { type: string, description: Only if the table has one. }
                        ordered: { type: boolean, description: Only if the table keeps its keys in order. }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/tables/{table}/keys/{key}:
    get:
      operationId: getKey
      summary: Reads one key, linearizably. To read several at one instant, send a batch of gets.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string } }
        - name: key
          in: path
          required: true
          description: Any bytes, percent-encoded. A slash may be left as it is.
          schema: { type: string, minLength: 1 }
        - { name: routing_key, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The key is present.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Row" }
        "404":
          description: The key is absent if `reason` is `absent`. Otherwise there is no such table.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
        "504": { $ref: "#/components/responses/Unknown" }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/tables/{table}/rows:
    get:
      operationId: scanTable
      summary: Lists a page of rows. All of a scan's pages are of one instant. Keys are in order if the table is ordered, or with a routing key, a bound or `reverse`.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string } }
        - { name: prefix, in: query, description: Only the keys that begin with this., schema: { type: string } }
        - { name: prefix_base64, in: query, description: "The same, for any bytes.", schema: { type: string } }
        - { name: from, in: query, description: Only the keys from this one on., schema: { type: string } }
        - { name: from_base64, in: query, description: "The same, for any bytes.", schema: { type: string } }
        - { name: to, in: query, description: Only the keys below this one., schema: { type: string } }
        - { name: to_base64, in: query, description: "The same, for any bytes.", schema: { type: string } }
        - { name: routing_key, in: query, description: Only the keys with this routing key., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
        - { name: cursor, in: query, description: "The previous page's `cursor`. It gets 410, with the reason `snapshot_expired`, once its snapshot is gone.", schema: { type: string } }
        - { name: reverse, in: query, description: The highest key comes first., schema: { type: boolean, default: false } }
        - { name: lease, in: query, description: "How long the snapshot lasts while no page is read, from `10s` to `10m`.", schema: { type: string, default: 1m } }
        - $ref: "#/components/parameters/live"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - $ref: "#/components/parameters/where"
        - { name: select, in: query, description: "JSON Pointers, with commas between. Each value becomes an object with only these fields.", schema: { type: string } }
        - { name: keys_only, in: query, description: Makes every `value` null., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: Go on until `cursor` is null. A page that is short or empty need not be the last.
          content:
            application/json:
              schema:
                type: object
                required: [rows, cursor]
                properties:
                  cursor: { type: [string, "null"] }
                  rows:
                    type: array
                    items:
                      type: object
                      required: [key, routing_key, value, value_bytes, version, expires]
                      properties:
                        key: { $ref: "#/components/schemas/Bytes" }
                        routing_key: { $ref: "#/components/schemas/OptionalBytes" }
                        value: { $ref: "#/components/schemas/OptionalBytes" }
                        value_bytes: { type: integer }
                        version: { type: integer, format: int64 }
                        expires: { type: [string, "null"], format: date-time }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/tables/{table}/count:
    get:
      operationId: countRows
      summary: Counts rows, and the bytes that they take on one replica. With `where` or `sum` it gives exact sums in place of the bytes.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string } }
        - { name: prefix, in: query, description: Only the keys that begin with this., schema: { type: string } }
        - { name: prefix_base64, in: query, description: "The same, for any bytes.", schema: { type: string } }
        - { name: from, in: query, description: Only the keys from this one on., schema: { type: string } }
        - { name: from_base64, in: query, description: "The same, for any bytes.", schema: { type: string } }
        - { name: to, in: query, description: Only the keys below this one., schema: { type: string } }
        - { name: to_base64, in: query, description: "The same, for any bytes.", schema: { type: string } }
        - { name: routing_key, in: query, description: Only the keys with this routing key., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/live"
        - $ref: "#/components/parameters/where"
        - { name: sum, in: query, description: "JSON Pointers, with commas between. The empty one is the whole value.", schema: { type: string } }
      responses:
        "200":
          description: The sum over all partitions, as of one instant unless it is `live`.
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                properties:
                  rows: { type: integer, format: int64 }
                  stored_bytes: { type: integer, format: int64 }
                  left_out: { type: integer, format: int64, description: The rows that the conditions could not be tested on. }
                  sums:
                    type: array
                    items:
                      type: object
                      required: [path, total, left_out]
                      properties:
                        path: { type: string }
                        total: { type: string, description: An exact decimal. }
                        left_out: { type: integer, format: int64, description: The matching rows that have no number there. }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/tables/{table}/indexes:
    get:
      operationId: listIndexes
      summary: The table's secondary indexes, and how far each is built. It needs the control group.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: In order of their names. The numbers are of one copy, and are absent if the state is `unknown`.
          content:
            application/json:
              schema:
                type: object
                required: [indexes]
                properties:
                  indexes:
                    type: array
                    items:
                      type: object
                      required: [table, name, "on", where, state]
                      properties:
                        table: { type: string }
                        name: { type: string }
                        "on": { type: array, items: { type: string } }
                        where: { type: [string, "null"] }
                        state: { type: string, enum: [ready, building, unknown] }
                        rows: { type: integer, format: int64 }
                        filtered_out: { type: integer, format: int64, description: The rows that fail its `where`. }
                        left_out: { type: integer, format: int64, description: "The other rows whose value is not JSON, or lacks a field." }
                        unvisited: { type: integer, format: int64, description: The rows that the build has yet to visit. }
                        bytes: { type: integer, format: int64, description: About how much memory it takes. }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/streams:
    get:
      operationId: listStreams
      summary: The streams that the caller may read. It needs the control group.
      responses:
        "200":
          description: In order of their names.
          content:
            application/json:
              schema:
                type: object
                required: [streams]
                properties:
                  streams:
                    type: array
                    items:
                      type: object
                      required: [name, partitions]
                      properties:
                        name: { type: string }
                        partitions: { type: integer }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/streams/{stream}/partitions/{partition}/events:
    get:
      operationId: readEvents
      summary: Reads one page of one stream partition, from a replica that may lag a little.
      parameters:
        - $ref: "#/components/parameters/stream"
        - { name: partition, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - name: from
          in: query
          description: An offset, `oldest`, a time such as `2027-01-01T12:00:00Z`, or `end`, which is after every acknowledged batch's events and changes.
          schema: { type: string, default: oldest }
        - name: limit
          in: query
          description: A page also ends after about 1 MiB.
          schema: { type: integer, minimum: 1, maximum: 10000, default: 100 }
        - name: wait
          in: query
          description: How long to wait for an event if there is none yet, up to `60s`.
          schema: { type: string, default: 0s }
        - name: stream_id
          in: query
          description: From an earlier answer. The request is refused if the name is now another stream's.
          schema: { type: integer }
      responses:
        "200":
          description: Consecutive events. Continue from `next_offset`.
          content:
            application/json:
              schema:
                type: object
                required: [first_offset, next_offset, end_offset, stream_id, events]
                properties:
                  first_offset: { type: integer, format: int64 }
                  next_offset: { type: integer, format: int64 }
                  end_offset: { type: integer, format: int64 }
                  stream_id: { type: integer }
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/streams/{stream}/events:
    get:
      operationId: findEvents
      summary: Finds the events with one key, by reading the stream from replicas that may lag a little.
      parameters:
        - $ref: "#/components/parameters/stream"
        - { name: key, in: query, required: true, schema: { type: string } }
        - name: from
          in: query
          description: Where to begin in each partition. An offset, `oldest`, or a time.
          schema: { type: string, default: oldest }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 100 } }
        - name: all_partitions
          in: query
          description: Also reads the partitions that the key does not hash to, for events that named their own.
          schema: { type: boolean, default: false }
        - { name: cursor, in: query, schema: { type: string } }
      responses:
        "200":
          description: Some of the events, or none. Ask again with `cursor` and the same parameters, until it is null.
          content:
            application/json:
              schema:
                type: object
                required: [events, cursor, all_partitions]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  cursor: { type: [string, "null"] }
                  all_partitions: { type: boolean, description: It is always true if Kore does not hash the stream's keys. }
        default: { $ref: "#/components/responses/NotAttempted" }
  /v1/streams/{stream}/tail:
    get:
      operationId: tailStream
      summary: Sends events as they commit, one JSON object on each line.
      parameters:
        - $ref: "#/components/parameters/stream"
        - name: from
          in: query
          description: An offset, `oldest`, `end` or a time, for the partitions that have no offset of their own.
          schema: { type: string, default: end }
        - name: partitions
          in: query
          description: Such as `3,4`, or `3:120,4:77` to resume each at an offset. By default, all.
          schema: { type: string }
        - name: stream_id
          in: query
          description: From an earlier answer. The request is refused if the name is now another stream's.
          schema: { type: integer }
      responses:
        "200":
          description: |
            Each partition has one `start` line and then its events, with no gaps. An empty line is a
            keep-alive, sent after two seconds without any other. An `error` line is the last.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/TailLine" }
        default: { $ref: "#/components/responses/NotAttempted" }
  /livez:
    get:
      operationId: liveness
      summary: Fails if one of the node's workers hangs.
      responses:
        "200": { description: Live. }
        "503": { description: Restart the node. }
  /readyz:
    get:
      operationId: readiness
      summary: Whether clients should be sent to this node.
      responses:
        "200": { description: Ready. }
        "503": { description: The body says why not. }
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics, in Prometheus's text format.
      responses:
        "200":
          description: See docs/monitoring.md.
          content:
            text/plain:
              schema: { type: string }
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: A user's token. A node without security needs none.
    login:
      type: http
      scheme: basic
      description: The token is the password, and the name is ignored.
  parameters:
    where:
      name: where
      in: query
      description: 'Only the rows whose JSON value meets this, such as `/amount >= 100 and /status = "paid"`.'
      schema: { type: string }
    live:
      name: live
      in: query
      description: Reads each row as it then is, and takes no snapshot. That may show part of a batch, but its cursor never expires. Send it with every page.
      schema: { type: boolean, default: false }
    stream: { name: stream, in: path, required: true, schema: { type: string } }
    timeout:
      name: timeout
      in: query
      description: Such as `250ms`, and up to `60s`.
      schema: { type: string, default: 5s }
  responses:
    NotAttempted:
      description: |
        Not attempted. This attempt changed nothing, which says nothing about earlier attempts with the same ID.
        400, 404, 410, 413, 415 and 422 are the caller's mistakes. 401 and 403 are about its token.
        429 (busy), 503 (unavailable) and 507 (near a limit) may succeed later.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Unknown:
      description: Unknown. A batch may have committed, or may yet. Send it again with the same ID.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
  schemas:
    Bytes:
      description: UTF-8 is a string, and any other bytes are in base64.
      oneOf:
        - type: string
        - type: object
          required: [base64]
          additionalProperties: false
          properties:
            base64: { type: string, contentEncoding: base64 }
    OptionalBytes:
      oneOf: [{ $ref: "#/components/schemas/Bytes" }, { type: "null" }]
    Key:
      type: object
      required: [table, key]
      properties:
        table: { type: string }
        key: { $ref: "#/components/schemas/Bytes" }
        routing_key: { $ref: "#/components/schemas/OptionalBytes" }
    Batch:
      type: object
      required: [parts]
      additionalProperties: false
      properties:
        parts: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Part" } }
        home:
          description: The partition that decides the batch. The choice affects only speed.
          type: [integer, "null"]
    Part:
      description: One condition, read, write or event. A field that is not known is an error.
      type: object
      minProperties: 1
      maxProperties: 1
      additionalProperties: false
      properties:
        if_absent: { $ref: "#/components/schemas/Key" }
        if_present: { $ref: "#/components/schemas/Key" }
        if_version:
          allOf:
            - $ref: "#/components/schemas/Key"
            - required: [version]
              properties:
                version: { type: integer, format: int64, minimum: 0 }
        if_value:
          allOf:
            - $ref: "#/components/schemas/Key"
            - required: [value]
              properties:
                value: { $ref: "#/components/schemas/Bytes" }
        if_next_offset:
          type: object
          required: [stream, partition, offset]
          properties:
            stream: { type: string }
            partition: { type: integer, minimum: 0 }
            offset: { type: integer, format: int64, minimum: 0 }
        get: { $ref: "#/components/schemas/Key" }
        put:
          allOf:
            - $ref: "#/components/schemas/Key"
            - required: [value]
              properties:
                value: { $ref: "#/components/schemas/Bytes" }
                ttl: { type: [string, "null"], examples: [24h] }
        delete: { $ref: "#/components/schemas/Key" }
        add:
          allOf:
            - $ref: "#/components/schemas/Key"
            - required: [delta]
              properties:
                delta: { type: integer, format: int64 }
                floor: { type: [integer, "null"], format: int64 }
                ceiling: { type: [integer, "null"], format: int64 }
                escrow:
                  type: boolean
                  description: Keep the bounds, but run concurrently with other adds and return no sum.
        append:
          type: object
          required: [stream]
          properties:
            stream: { type: string }
            partition: { type: [integer, "null"], minimum: 0 }
            key: { $ref: "#/components/schemas/OptionalBytes" }
            value: { $ref: "#/components/schemas/OptionalBytes" }
            headers: { type: array, items: { $ref: "#/components/schemas/Header" } }
    Header:
      type: object
      required: [name]
      properties:
        name: { type: string }
        value: { $ref: "#/components/schemas/OptionalBytes" }
    Row:
      type: object
      required: [value, version, expires]
      properties:
        value: { $ref: "#/components/schemas/Bytes" }
        version: { type: integer, format: int64 }
        expires: { type: [string, "null"], format: date-time }
    Receipt:
      description: One result for each read, write and event, in the batch's order.
      type: object
      required: [outcome, request_id, reads, writes, events]
      properties:
        outcome: { const: committed }
        request_id: { type: [string, "null"] }
        replayed: { type: boolean, description: Another request with this ID committed the batch. This one changed nothing. }
        reads:
          type: array
          items:
            oneOf: [{ $ref: "#/components/schemas/Row" }, { type: "null" }]
        writes:
          type: array
          items:
            description: An add with a floor or a ceiling returns its sum. Any other add returns nothing.
            type: object
            properties:
              version: { type: integer, format: int64 }
              sum: { type: integer, format: int64 }
        events:
          type: array
          items: { $ref: "#/components/schemas/EventOffset" }
    EventOffset:
      type: object
      required: [partition, offset]
      properties:
        partition: { type: integer }
        offset: { type: integer, format: int64 }
    Event:
      allOf:
        - $ref: "#/components/schemas/EventOffset"
        - required: [time, key, value, headers]
          properties:
            time: { type: string, format: date-time, description: When it committed. }
            key: { $ref: "#/components/schemas/OptionalBytes" }
            value: { $ref: "#/components/schemas/OptionalBytes" }
            headers: { type: array, items: { $ref: "#/components/schemas/Header" } }
    TailLine:
      oneOf:
        - allOf:
            - $ref: "#/components/schemas/EventOffset"
            - { required: [type, stream_id], properties: { type: { const: start }, stream_id: { type: integer } } }
        - allOf:
            - $ref: "#/components/schemas/Event"
            - { required: [type], properties: { type: { const: event } } }
        - allOf:
            - $ref: "#/components/schemas/Error"
            - { required: [type], properties: { type: { const: error } } }
    Error:
      type: object
      required: [outcome, reason, message, retryable]
      properties:
        outcome: { enum: [aborted, not_attempted, unknown, absent] }
        reason: { type: string, examples: [condition_failed, busy, timed_out] }
        message: { type: string, description: For people. }
        retryable: { type: boolean, description: Whether sending the same request again may help. }
        request_id: { type: [string, "null"] }
        replayed: { type: boolean, description: Another request with this ID brought the abort about. }
        condition: { type: integer, description: "The index of the condition that failed, counting from 0." }
        found:
          description: What that condition saw instead. Null if the key is absent.
          type: [object, "null"]
          properties:
            version: { type: integer, format: int64 }
            value: { $ref: "#/components/schemas/OptionalBytes" }
            next_offset: { type: integer, format: int64 }
        write: { type: integer, description: "The add that failed, counting writes from 0." }
        current: { type: integer, format: int64, description: That add's counter before the batch. }
        partition: { type: integer, description: The partition that ended a tail. }
        first_offset: { type: integer, format: int64, description: The oldest offset that is still retained. }
