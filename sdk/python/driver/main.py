"""The conformance suite's driver. With `--blocking` it uses `Client`, and otherwise `AsyncClient`."""

import json
import os
import sys
import threading
from asyncio import CancelledError
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, cast

from contract import Json, batch_from, error_json, id_from, key_from, receipt_json, record_json, row_json, text
from modes import Mode, Tasks, Threads, result
from orders import Job

import kore


class Driver:
    def __init__(self, mode: Mode) -> None:
        self.mode = mode
        self.client: Any = None
        self.readers: dict[str, Any] = {}
        self.output = threading.Lock()

    async def serve(self, request: Json) -> None:
        try:
            response = {"tag": request["tag"], "ok": await self.handle(request)}
        except Exception as error:
            response = {"tag": request["tag"], "error": error_json(error)}
        line = json.dumps(response) + "\n"
        with self.output:
            sys.stdout.write(line)
            sys.stdout.flush()

    async def handle(self, it: Json) -> Json:
        client, readers = self.client, self.readers
        match it["op"]:
            case "connect":
                settings = kore.Config.from_env(timeout=float(os.environ.get("KORE_DRIVER_TIMEOUT", "5")))
                self.client = await result(self.mode.client.connect(settings))
            case "get":
                return {"row": row_json(await result(client.get(key_from(it["key"]))))}
            case "end_offset":
                return {"offset": await result(client.end_offset(it["stream"], it["partition"]))}
            case "generate_id":
                return {"id": str(client.generate_id(batch_from(it["batch"])))}
            case "commit":
                through = readers[it["reader"]] if it.get("reader") else client
                batch, id = batch_from(it["batch"]), id_from(it["batch"].get("id"))
                return receipt_json(await result(through.commit(batch, id=id)))
            case "tail":
                readers[it["reader"]] = await result(client.tail(it["stream"]))
            case "join":
                start = kore.Start.END if it.get("from_end") else kore.Start.OLDEST
                config = kore.GroupConfig(
                    it["group"],
                    it["stream"],
                    start=start,
                    instance=it.get("instance"),
                    session_timeout=it["session_timeout_ms"] / 1000,
                    release_timeout=it.get("release_timeout_ms", 30_000) / 1000,
                    auto_commit=it.get("auto_commit_ms", 0) / 1000 or None,
                )
                readers[it["reader"]] = await result(client.join(config))
            case "seek":
                start = kore.Start.at_offset(it["offset"])
                return {"offset": await result(readers[it["reader"]].seek(it["partition"], start))}
            case "pause":
                reader = readers[it["reader"]]
                (reader.pause if it["paused"] else reader.resume)(it["partition"])
            case "rewind":
                readers[it["reader"]].rewind()
            case "exit_block":
                reader = readers.pop(it["reader"])
                if isinstance(reader, kore.AsyncConsumer):
                    await reader.__aexit__(None, None, None)
                else:
                    reader.__exit__(None, None, None)
            case "update":

                async def decide(rows: list[kore.Row | None]) -> kore.Batch:
                    await self.mode.sleep(it["wait_ms"] / 1000)
                    return batch_from(it["batch"]) if rows[0] is None else kore.Batch()

                updated = client.update([key_from(it["key"])], lambda rows: self.mode.adapt(decide(rows)))
                return receipt_json(await result(updated))
            case "poll":
                records = await result(readers[it["reader"]].poll(it["wait_ms"] / 1000))
                return {"records": [record_json(record) for record in records]}
            case "abandon_commit":
                reader, batch = readers[it["reader"]], batch_from(it["batch"])
                if isinstance(reader, kore.AsyncConsumer):
                    reader.commit(batch).close()
                else:
                    # Only a signal can cancel a blocking call. One with no valid ID ends at the same point.
                    with suppress(AttributeError, TypeError):
                        reader.commit(batch, id=object())
            case "process":
                await self.process(it)
            case "commit_offsets":
                await result(readers[it["reader"]].commit_offsets())
            case "close":
                reader = readers.pop(it["reader"])
                await result(reader.leave() if hasattr(reader, "leave") else reader.close())
            case "inspect":
                return receipt_json(await result(client.inspect(id_from(it["id"]))))
            case "cancel":
                return receipt_json(await result(client.cancel(id_from(it["id"]))))
            case "scan":
                query = {name: it[name] for name in ("where", "select", "index")}
                entries = await result(client.scan(it["table"], it["prefix"], **query))
                return {"rows": [{"key": text(key.name), "value": text(row.value)} for key, row, _ in entries]}
            case "totals":
                rows, left_out, sums = await result(client.totals(it["table"], where=it["where"], sums=it["sums"]))
                return {"rows": rows, "left_out": left_out, "sums": [[str(total), left] for total, left in sums]}
            case "create_index":
                await result(client.create_index(it["table"], it["index"], on=it["select"], where=it["where"]))
            case "drop_index":
                await result(client.drop_index(it["table"], it["index"]))
            case "create_ordered_table":
                await result(client.create_table(it["table"], ordered=True))
            case "page_back":
                bounds = {
                    "from_key": it["from"],
                    "to_key": it["to"] or None,
                    "where": it["where"],
                    "index": it["index"],
                }
                page = await result(
                    client.scan_page(it["table"], limit=it["limit"], cursor=it["cursor"], reverse=True, **bounds)
                )
                listed = [{"key": text(key.name), "value": text(row.value)} for key, row, _ in page.entries]
                return {"rows": listed, "cursor": page.cursor or ""}
            case "orders":
                return await Job(self.mode, client, it).run()
            case op:
                raise NotImplementedError(op)
        return {}

    async def process(self, it: Json) -> None:
        async def handler(records: list[kore.Record]) -> kore.Batch:
            try:
                return await effects(records)
            finally:
                for record in records:
                    record.key = record.value = b"overwritten"
                    cast(list[object], record.headers).clear()

        async def effects(records: list[kore.Record]) -> kore.Batch:
            batch = kore.Batch()
            if records[0].last_error and records[0].attempt == it["gives_up_at"]:
                raise kore.DeadLetter(f"after {records[0].last_error}")
            if it["stops"]:
                await self.mode.interrupt()
            if it["has_outage"]:
                await result(self.client.commit(batch.add(kore.Key(it["table"], "outage"), 1)))
                raise ConnectionError("an outage")
            for record in records:
                if record.value == b"crash":
                    sys.exit(1)
                if record.value == b"cancelled" and record.attempt == 1:
                    cancelled: Future[None] = Future()
                    cancelled.cancel()
                    await self.mode.wait(cancelled)
                if record.value == b"hopeless":
                    try:
                        await result(self.client.get(kore.Key(it["table"] + ".missing", "key")))
                    except kore.KoreError as error:
                        raise kore.DeadLetter("its table is missing") from error
                if record.value in (b"slow", b"wrapped", b"impatient", b"scanning"):
                    with suppress(kore.KoreError):
                        await result(self.client.commit(kore.Batch().add(kore.Key(it["table"], "calls"), 1)))
                if record.value == b"wrapped":
                    try:
                        await result(self.client.get(kore.Key(it["table"], "unreachable")))
                    except kore.KoreError as error:
                        raise RuntimeError("the lookup failed") from ExceptionGroup("a task failed", [error])
                if record.value == b"impatient":
                    await self.mode.within(1, partial(self.client.get, kore.Key(it["table"], "unreachable")))
                cursor = kore.Key(it["table"], "cursor")
                if record.value == b"scanning" and (row := await result(self.client.get(cursor))):
                    await result(
                        self.client.scan_page(
                            "scanned", from_key="a", to_key="z", reverse=True, limit=1, cursor=row.value.decode()
                        )
                    )
                if record.value == b"slow":
                    await self.mode.sleep(2)
                batch.add(kore.Key(it["table"], record.value or b""), 1)
            return batch

        session_timeout = it["session_timeout_ms"] / 1000
        config = kore.GroupConfig(it["group"], it["stream"], instance="only", session_timeout=session_timeout)
        policy = kore.RetryPolicy(it["dead_letters"], backoff_max=0.2)
        try:
            await result(self.client.process(config, policy, lambda records: self.mode.adapt(handler(records))))
        except (CancelledError, KeyboardInterrupt):
            pass
        except SystemExit:
            os._exit(1)


def main() -> None:
    mode = Threads() if "--blocking" in sys.argv else Tasks()
    driver = Driver(mode)
    mode.start(driver.serve({"tag": 0, "op": "connect"})).result()
    if driver.client is not None:
        for line in sys.stdin.buffer:
            mode.start(driver.serve(json.loads(line)))
    # Polls may still be waiting, and would hold up an ordinary exit.
    os._exit(0)


if __name__ == "__main__":
    main()
