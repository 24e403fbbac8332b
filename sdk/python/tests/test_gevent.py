"""Under gevent all threads are really one, so the blocking clients share an event loop."""

import subprocess
import sys

from conftest import TIMEOUT

PROGRAM = """
import gevent.monkey; gevent.monkey.patch_all()
import sys, gevent, kore

def connect():
    return kore.Client.connect(kore.Config.from_env(timeout=60))

key = kore.Key(sys.argv[1], "key")
first, second = [it.get() for it in [gevent.spawn(connect), gevent.spawn(connect)]]
first.put(key, "first")
first.close()
second.put(key, second.get(key).value + b" second")
closing = gevent.spawn(second.close)
with connect() as third:
    closing.get()
    print(third.get(key).value.decode())
with connect() as fourth:
    print(fourth.get(key).value.decode())
"""


def test_several_clients_work_under_gevent_and_close_in_any_order(name: str) -> None:
    printed = subprocess.check_output([sys.executable, "-c", PROGRAM, name], text=True, timeout=TIMEOUT)
    assert printed.splitlines() == ["first second"] * 2
