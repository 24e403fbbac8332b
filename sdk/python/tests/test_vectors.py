import json
from pathlib import Path

import google_crc32c
import pytest
from contract import Json, batch_from, error_json, id_from, receipt_json, record_json

import kore
from kore._cluster_map import ClusterMap, murmur2, partition_of
from kore._codec import batch_call, call_frame, receipt_of, refusal_of, unknown_reason
from kore._connection import PIPELINE_OPENING, Connection, destination, login
from kore._processor import _is_fatal, _is_overtaken
from kore._records import decode_page
from kore._subscriptions import tail_opening
from kore.v1.call_pb2 import CallResponse
from kore.v1.cluster_pb2 import StreamInfo
from kore.v1.stream_pb2 import Page

VECTORS = json.loads((Path(__file__).parents[2] / "vectors.json").read_text())


def response_in(frame: str) -> CallResponse:
    return CallResponse.FromString(bytes.fromhex(frame)[4:])


def test_hashes() -> None:
    for it in VECTORS["hashes"]:
        data = bytes.fromhex(it["bytes"])
        assert murmur2(data) == it["murmur2"]
        assert {count: partition_of(data, int(count)) for count in it["partition"]} == it["partition"]


def test_generated_ids() -> None:
    for it in VECTORS["generated_ids"]:
        id = kore.GeneratedId.of(it["time_ms"], it["partition"], int(it["random"], 16))
        assert str(id) == it["text"] and kore.GeneratedId.parse(it["text"]) == id


def test_openings() -> None:
    it = VECTORS["openings"]
    stream = StreamInfo(name=it["tail"]["stream"], id=it["tail"]["stream_id"])
    starts = dict(enumerate([kore.Start.OLDEST, kore.Start.at_offset(300), kore.Start.END]))
    assert {name: opening["bytes"] for name, opening in it.items()} == {
        "destination": destination(int(it["destination"]["cluster"], 16), it["destination"]["node"]).hex(),
        "login": login(it["login"]["token"]).hex(),
        "pipeline": PIPELINE_OPENING.hex(),
        "tail": tail_opening(stream, starts, False).hex(),
    }


@pytest.mark.parametrize("it", VECTORS["batches"])
def test_batches(it: Json) -> None:
    call = batch_call(batch_from(it["batch"])._message, id_from(it["batch"].get("id")))
    assert call_frame(1, 4500, call.SerializeToString()).hex() == it["frame"]
    assert ClusterMap(response_in(VECTORS["description"]["frame"]).description.map).home(call.batch) == it["home"]


def outcome_in(frame: str) -> kore.Receipt:
    response = response_in(frame)
    if response.HasField("not_attempted"):
        raise refusal_of(response.not_attempted)
    if response.HasField("unknown"):
        raise kore.UnknownOutcomeError(unknown_reason(response.unknown))
    return receipt_of(response, None, None)


@pytest.mark.parametrize("it", VECTORS["responses"])
def test_responses(it: Json) -> None:
    try:
        expected, got = "ok", receipt_json(outcome_in(it["frame"]))
    except kore.KoreError as error:
        expected, got = "error", error_json(error)
    assert it[expected].items() <= got.items()


@pytest.mark.parametrize("it", VECTORS["verdicts"], ids=lambda it: it["reason"])
def test_verdicts(it: Json) -> None:
    with pytest.raises(kore.KoreError) as raised:
        outcome_in(it["frame"])
    assert ("stop" if _is_fatal(raised.value) else "rewind" if _is_overtaken(raised.value) else "retry") == it[
        "verdict"
    ]


@pytest.mark.parametrize("it", VECTORS["pages"], ids=lambda it: it["name"])
def test_pages(it: Json) -> None:
    page = Page(batches=bytes.fromhex(it["batches"]), first_offset=it["first_offset"], next_offset=it["next_offset"])
    if it.get("damaged"):
        with pytest.raises(kore.DamagedPageError):
            decode_page(page)
    else:
        assert [record_json(record) for record in decode_page(page)] == it["records"]


def test_only_a_compacted_record_batch_may_lack_offsets() -> None:
    def offsets(marker: int) -> list[int]:
        # The first record batch has offsets 10 to 12. This one covers 10 to 19.
        data = bytearray.fromhex(VECTORS["pages"][0]["batches"])
        del data[12 + int.from_bytes(data[8:12]) :]
        data[23:27], data[43:51] = (9).to_bytes(4), marker.to_bytes(8, signed=True)
        data[17:21] = google_crc32c.value(bytes(data[21:])).to_bytes(4)
        return [it.offset for it in decode_page(Page(batches=bytes(data), first_offset=11, next_offset=20))]

    assert offsets(-2) == [11, 12]
    with pytest.raises(kore.DamagedPageError):
        offsets(-1)


def test_frames_may_arrive_in_any_pieces() -> None:
    frames = [bytes.fromhex(it["frame"]) for it in VECTORS["responses"]] + [bytes(4)]
    data = b"".join(frames)
    for size in range(1, 70):
        got: list[bytes] = []
        connection = Connection()
        connection.on_frame = got.append
        for at in range(0, len(data), size):
            connection.data_received(data[at : at + size])
        assert got == [it[4:] for it in frames]
