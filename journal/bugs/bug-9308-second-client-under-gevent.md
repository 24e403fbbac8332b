# Under gevent, a second blocking Python client never connected

**Blocking clients whose threads are really one share an event loop.**

**Who found it.** An independent test of the Python library under gevent.

**How it showed.** One client worked, and the second `Client.connect` ignored its timeout.

**Cause.** Each client ran a loop on a thread of its own. Under gevent that thread is a greenlet, and asyncio allows one running loop on each real thread. The second died, and its caller waited for ever.

**Fix.** A client's thread uses the loop that already runs on it, if that is another client's, and the last client to close stops it. Any other running loop is an error. One loop for every client of a process would be simpler, but one client's callback could then no longer use another client.

**Test.** `sdk/python/tests/test_gevent.py`. No other library has such a thread.
