"""Converts between the library's values and those of the driver's contract in `sdk/README.md`."""

from datetime import UTC, datetime
from typing import Any

import kore

Json = dict[str, Any]


def text(data: bytes | None) -> str | None:
    return None if data is None else data.decode()


def key_from(it: Json) -> kore.Key:
    return kore.Key(it["table"], it["key"], it.get("routing_key"))


def id_from(it: Json | None) -> kore.RequestId | None:
    if it is None:
        return None
    if it.get("generated"):
        return kore.GeneratedId.parse(it["generated"])
    sent_ms = it.get("first_sent_ms")
    first_sent = None if sent_ms is None else datetime.fromtimestamp(sent_ms / 1000, UTC)
    return kore.ChosenId(it["chosen"], it["keep_ms"] / 1000, first_sent=first_sent, undated=first_sent is None)


def batch_from(json: Json) -> kore.Batch:
    batch = kore.Batch().with_traceparent(json.get("traceparent"))
    for it in json.get("conditions") or ():
        match it["kind"]:
            case "absent":
                batch.expect_absent(key_from(it["key"]))
            case "present":
                batch.expect_present(key_from(it["key"]))
            case "version":
                batch.expect_version(key_from(it["key"]), it["version"])
            case "value":
                batch.expect_value(key_from(it["key"]), it["value"])
            case _:
                batch.expect_next_offset(it["stream"], it["partition"], it["offset"])
    for it in json.get("reads") or ():
        batch.read(key_from(it))
    for it in json.get("writes") or ():
        key = key_from(it["key"])
        match it["kind"]:
            case "put":
                batch.put(key, it["value"], ttl=None if it.get("ttl_ms") is None else it["ttl_ms"] / 1000)
            case "delete":
                batch.delete(key)
            case _:
                floor, ceiling = it.get("floor"), it.get("ceiling")
                batch.add(key, it["delta"], floor=floor, ceiling=ceiling, escrow=bool(it.get("escrow")))
    for it in json.get("events") or ():
        headers = [(header["name"], header.get("value")) for header in it.get("headers") or ()]
        batch.append(it["stream"], it.get("value"), key=it.get("key"), headers=headers, partition=it.get("partition"))
    return batch


def _present(**fields: object) -> Json:
    return {name: value for name, value in fields.items() if value is not None}


def row_json(row: kore.Row | None) -> Json | None:
    return None if row is None else {"value": text(row.value), "version": row.version}


def receipt_json(receipt: kore.Receipt) -> Json:
    return {
        "reads": [row_json(it) for it in receipt.reads],
        "writes": [_present(version=it.version, sum=it.sum) for it in receipt.writes],
        "events": [it._asdict() for it in receipt.events],
        "replayed": receipt.replayed,
    }


def record_json(record: kore.Record) -> Json:
    return {
        "partition": record.partition,
        "offset": record.offset,
        "time_ms": record.time_ms,
        "key": text(record.key),
        "value": text(record.value),
        "headers": [{"name": name, "value": text(value)} for name, value in record.headers],
    }


def error_json(error: Exception) -> Json:
    match error:
        case kore.AbortedError():
            found = None
            if error.reason is kore.Reason.CONDITION_FAILED:
                found = "absent" if error.found_version is None else "present"
                found = found if error.found_offset is None else "next_offset"
            return _present(
                kind="aborted",
                reason=error.reason,
                index=error.index,
                found=found,
                version=error.found_version,
                value=text(error.found_value),
                offset=error.found_offset,
                current=error.current,
            )
        case kore.NotAttemptedError():
            return {"kind": "not_attempted", "reason": error.reason, "message": str(error)}
        case kore.UnknownOutcomeError():
            return {"kind": "unknown", "reason": error.reason, "message": str(error)}
    return {"kind": "other", "reason": "other", "message": repr(error)}
