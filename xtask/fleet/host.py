"""The processes that the rig starts, and the slow clock that they share."""

import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO, Any

Process = subprocess.Popen[bytes]
Json = dict[str, Any]


class RigFailure(Exception):
    """The rig could not run the trial, which says nothing of Kore."""


def run(*command: object) -> None:
    subprocess.run([str(it) for it in command], check=True)


def stolen_seconds() -> float:
    """The time that the hypervisor has taken from each of our cores, on average."""
    ours = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(it[8]) for it in lines if it[0] in ours) / 100 / len(ours)


class Host:
    """Owns the rig's processes and folders, and removes them all at the end."""

    def __init__(self, slow: int, parent: str) -> None:
        self.slow = slow
        self.dir = Path(tempfile.mkdtemp(prefix="kore-rig-", dir=parent or None))
        self.memory = Path(tempfile.mkdtemp(prefix="kore-rig-", dir="/dev/shm"))
        self.programs = Path(tempfile.mkdtemp(prefix="kore-rig-"))
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("KORE_")}
        self.env |= {
            "XDG_STATE_HOME": str(self.dir / "state"),
            "RIG_SLOW": str(slow),
            "RIG_EPOCH_NS": str(time.monotonic_ns()),
            "RIG_WALL_LEAD_NS": str(time.time_ns() - time.monotonic_ns()),
        }
        self._processes: list[Process] = []

    def close(self) -> None:
        for process in reversed(self._processes):
            process.kill()
            process.wait()
        for folder in (self.dir, self.memory, self.programs):
            shutil.rmtree(folder, ignore_errors=True)

    def compile(self, name: str, *flags: str) -> Path:
        source = Path(__file__).with_name(name)
        run("cc", "-O2", *flags, source, "-o", self.programs / source.stem)
        return self.programs / source.stem

    def spawn(
        self, command: Sequence[object], out: IO[bytes] | int | None = None, err: IO[bytes] | None = None
    ) -> Process:
        argv = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        process = subprocess.Popen(argv, env=self.env, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=out, stderr=err)
        self._processes.append(process)
        return process

    def clock(self) -> float:
        return time.monotonic() / self.slow

    def sleep(self, seconds: float) -> None:
        time.sleep(max(0, seconds) * self.slow)

    def until(self, condition: Callable[[], object], seconds: float, period: float = 0.1) -> float | None:
        """Returns the seconds that it took for the condition to hold, or None if it never did."""
        began = self.clock()
        while self.clock() - began < seconds:
            if condition():
                return round(self.clock() - began, 2)
            self.sleep(period)
        return None
