"""What the record of where steps go costs a driver and a controller, on made-up reports."""

import argparse
import random
import time

import msgspec

from benchmarks.harness import print_figures
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import GangProgress, MemberStatus
from drumline.runtime.session.sampler import Sampler, blocked_call
from drumline.runtime.session.session import REPORT_INTERVAL_S
from drumline.training.driver.run_clock import RunClock
from drumline.training.driver.step_times import StepTimesRecord
from drumline.training.member.reporter import INTERVAL_S
from drumline.training.messages import MemberProgress, Sender

SECONDS, RANKS_PER_NODE = 120, 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=1000)
    ranks = range(parser.parse_args().ranks)
    progress = GangProgress("r1", members=[MemberStatus(r, f"n{r // RANKS_PER_NODE}") for r in ranks])
    record, history, step = StepTimesRecord(progress), MetricHistory(), 0
    spent = dict.fromkeys(("reports", "summary", "encoding", "controller", "timeline"), 0.0)
    sampler, clock = Sampler(__file__), RunClock(progress)
    clock.begin_generation()

    def timed(name, function, *arguments, **options):
        began = time.thread_time()
        result = function(*arguments, **options)
        spent[name] += time.thread_time() - began
        return result

    for _ in range(SECONDS):
        for _ in range(round(1 / INTERVAL_S)):
            step += 20
            works_s = (random.uniform(0.05, 0.15) for _ in ranks)
            reports = [
                MemberProgress(Sender("r1", 0, rank), 0, 1, step, 0, 0.01, work_s, 0.19 - work_s, {})
                for rank, work_s in enumerate(works_s)
            ]
            timed("reports", list, map(record.add, reports))
            timed("timeline", list, map(clock.add, reports))
        timed("summary", record.summarise, history)
        for _ in range(round(1 / REPORT_INTERVAL_S)):
            with sampler.blocking():
                blocked_call.get().revise = clock.revise
                timed("timeline", sampler.sample)
            sent = timed("encoding", msgspec.msgpack.encode, progress)
            timed("controller", msgspec.msgpack.decode, sent, type=GangProgress)
    assert abs(progress.overall.total_s - 0.01) < 1e-9
    figures = {f"{name}_ms_a_second": 1000 * seconds / SECONDS for name, seconds in spent.items()}
    print_figures(figures | {"progress_kb": len(sent) / 1000})


if __name__ == "__main__":
    main()
