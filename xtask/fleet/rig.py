"""Plays one trial on a scaled-down fleet, and prints one JSON line of figures. See README.md."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import figures
from fleet import Fleet
from host import Host, Json, RigFailure
from settings import Settings
from trials import TRIALS, Trial

SIGNALS = (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def play(fleet: Fleet, trial: Trial, prints_timeline: bool) -> Json:
    fleet.found()
    fleet.preload()
    fleet.network.limit()
    if not fleet.settings.rate:
        return trial.play(fleet) or {}
    load = fleet.begin_load()
    fleet.at(fleet.settings.warm_up)
    if fleet.host.until(lambda: fleet.views, 20) is None:
        raise RigFailure("no node gave the console's overview")
    leader, followers = fleet.hot()
    own = trial.play(fleet) or {}
    report = fleet.report("load", load, max(0, fleet.settings.seconds - fleet.now()) + 45)
    if prints_timeline:
        shown = [node for node in (leader, *followers) if node in fleet.all]
        print(*figures.timeline(fleet, report, shown), sep="\n", file=sys.stderr)
    return figures.summary(fleet, report) | own


def interrupt(number: int, _frame: object) -> None:
    raise RigFailure("out of time" if number == signal.SIGALRM else "interrupted")


def run(kore: Path, trial: Trial, prints_timeline: bool) -> Json:
    """Plays the trial, and leaves nothing behind however it ends."""
    settings = trial.settings
    for number in SIGNALS:
        signal.signal(number, interrupt)
    signal.alarm(settings.time_limit)
    host, fleet = Host(settings.slow, settings.dir), None
    try:
        fleet = Fleet(host, kore, settings)
        return play(fleet, trial, prints_timeline)
    except RigFailure as error:
        return {"error": str(error)}
    finally:
        for number in SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        if fleet:
            fleet.is_over = True
        if settings.logs:
            Path(settings.logs).mkdir(parents=True, exist_ok=True)
            for path in host.dir.glob("*.*"):
                shutil.copy(path, settings.logs)
        host.close()


def main() -> int:
    parser = argparse.ArgumentParser(prog="cargo xtask fleet trial")
    parser.add_argument("--kore", type=Path, required=True)
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("name", nargs="?", choices=TRIALS)
    parser.add_argument("settings", nargs="*")
    args = parser.parse_args()
    if not args.name:
        print(*(f"{name:20} {it.play.__doc__}" for name, it in TRIALS.items()), "", Settings(), sep="\n")
        return 0
    trial = TRIALS[args.name]
    try:
        for pair in args.settings:
            trial.settings.assign(pair)
    except ValueError as error:
        parser.error(str(error))
    if subprocess.check_output(["ip", "-o", "address"]):
        parser.error("the rig needs a new network namespace, since it adds devices and resets connections")
    result = run(args.kore.resolve(), trial, args.timeline)
    print(json.dumps({"trial": args.name, **result}), flush=True)
    return 2 if "error" in result else int(result.get("verdict") == "violated")


if __name__ == "__main__":
    # The threads that watch the nodes may be waiting for an answer.
    code = main()
    sys.stdout.flush()
    os._exit(code)
