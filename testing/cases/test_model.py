"""Every request of a till, mixed at random with archives, erasures, restarts and restores, and judged by a model.

`MODEL_SEEDS=100-119,7 scripts/test-cases -k test_model` runs other seeds. A failure prints each step, request and answer.
"""

import contextlib
import os
import time

from pytest import mark

from cases.model import admitting, changing, closing, faults, selling
from cases.model.judging import judge, judge_alarms
from cases.model.venue import Impossible, Venue

STEPS = 240
STEPS_BETWEEN_JUDGEMENTS = 40
WEIGHTS = {
    selling.sell: 14, selling.sell_scarce: 5, selling.ask_for_anothers_seat: 4, selling.retry: 6, selling.leave_pending: 10,
    selling.reserve: 6, selling.confirm: 14, selling.cancel: 6, selling.confirm_again: 5, selling.confirm_too_late: 4,
    selling.hold: 4, selling.hand_back: 3, selling.leave_own_seat_pending: 30,
    changing.refund: 10, changing.refund_at_two_tills: 3, changing.void: 6, changing.void_an_earlier_sale: 2, changing.upgrade: 10,
    changing.transfer: 10, changing.note: 4, changing.reprint: 3, changing.search: 3,
    admitting.scan: 8, admitting.admit_by_name: 3, admitting.scan_archived: 1,
    closing.archive_today: 1.5, closing.ask_for_archived: 2, closing.erase_a_person: 1, closing.erase_a_sale: 3, closing.forget_day: 2,
    faults.go_offline: 6, faults.go_online: 5, faults.restart_till: 3, faults.kill_during_a_sale: 2, faults.restart_gate: 1,
    faults.restart_servers: 0.7, faults.empty_a_servers_disk: 0.4, faults.copy_till: 3, faults.restore_till: 4,
    faults.back_up: 3, faults.restore_cluster: 1.5,
}
WEIGHTS_WITH_PAYMENTS = WEIGHTS | {changing.correct: 10, changing.correct_anothers_sale: 2}


def seeds():
    ranges = [part.split("-") for part in os.environ.get("MODEL_SEEDS", "1-3").split(",")]
    return [seed for ends in ranges for seed in range(int(ends[0]), int(ends[-1]) + 1)]


def take_a_step(venue):
    venue.step += 1
    till = venue.pick(venue.tills)
    if not till.offline_since:
        till.device.sync()
    weights = WEIGHTS_WITH_PAYMENTS if venue.has_payments else WEIGHTS
    while True:
        [step] = venue.random.choices(list(weights), list(weights.values()))
        with contextlib.suppress(Impossible):
            began = time.monotonic()
            step(venue, till)
            print(f"step {venue.step} was {step.__name__} at {till.name}, in {time.monotonic() - began:.2f} s")
            break
    for till in venue.tills:
        if not till.offline_since:
            till.device.sync()


@mark.parametrize("seed", seeds())
def test_a_box_office_answers_as_its_model_does(seed):
    trade(Venue(seed, has_payments=False))


@mark.parametrize("seed", seeds())
def test_the_money_adds_up_with_discounts_tax_tenders_tips_and_corrections(seed):
    trade(Venue(seed, has_payments=True))


def trade(venue):
    while venue.step < STEPS:
        for _ in range(STEPS_BETWEEN_JUDGEMENTS):
            take_a_step(venue)
        judge(venue)
    judge_alarms(venue)
