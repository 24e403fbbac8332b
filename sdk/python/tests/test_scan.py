from kore._scan import entries_of
from kore.v1.scan_pb2 import ScanPage


def test_an_entry_says_whether_its_expiry_is_in_doubt() -> None:
    def doubts(is_in_doubt: bool) -> list[bool]:
        page = ScanPage(rows=[{"row": {"expires_ms": 1}}, {"row": {}}], expiries_in_doubt=is_in_doubt)
        return [it.expiry_in_doubt for it in entries_of("holds", page)]

    assert (doubts(True), doubts(False)) == ([True, False], [False, False])
