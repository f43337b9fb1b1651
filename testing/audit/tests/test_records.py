"""Each doctored record must break exactly the promises named, and each harmless change none."""

from collections.abc import Callable
from pathlib import Path

import pytest

from audit.findings import Promise
from audit.generate import Shape, generate
from audit.record import HTLC_SCRIPT_START
from audit.tests.sample import (
    CHEAT,
    LOCKED,
    OUR_SWEEP,
    OURS,
    PENALTY,
    SWEEP,
    Sample,
    commitment,
    encode,
    secret,
    spend,
    txid,
)

Change = Callable[[Sample], None]
CASES: list[tuple[Change, set[Promise]]] = []


def breaks(*promises: Promise) -> Callable[[Change], Change]:
    def register(change: Change) -> Change:
        CASES.append((change, set(promises)))
        return change

    return register


@breaks()
def nothing(_: Sample) -> None:
    pass


@breaks(Promise.SECRETS)
def a_secret_off_the_chain(run: Sample) -> None:
    run.update(2, 1)["secret"] = "11" * 32


@breaks(Promise.SECRETS)
def the_secrets_of_another_channel(run: Sample) -> None:
    for state in range(1, 5):
        run.update(2, state)["secret"] = run.update(1, state)["secret"]


@breaks(Promise.ORDER)
def a_gap(run: Sample) -> None:
    run.client.remove(run.update(2, 2))


@breaks(Promise.ORDER)
def two_states_swapped(run: Sample) -> None:
    run.update(2, 2)["done"] = 350


@breaks(Promise.MAJORITY_SAVES)
def a_save_by_two(run: Sample) -> None:
    run.fault(150, "pause", 0, 1, 2)
    run.fault(250, "resume", 0, 1, 2)


@breaks(Promise.MAJORITY_SAVES)
def a_save_whose_answers_were_cut_off(run: Sample) -> None:
    run.faults += [{"t": 150, "op": "partition", "sides": [[0, 1, 2], ["client"]], "one_way": True}]
    run.faults += [{"t": 250, "op": "heal"}]


@breaks(Promise.MAJORITY_SAVES)
def a_save_that_needed_an_unproven_disk(run: Sample) -> None:
    run.fault(110, "kill", 0, 1)
    run.fault(115, "power_off", 2)
    run.fault(170, "start", 2)
    run.fault(250, "start", 0, 1)


@breaks()
def a_save_with_two_down_and_a_third_restarted(run: Sample) -> None:
    run.fault(110, "kill", 0, 1, 2)
    run.fault(170, "start", 2)
    run.fault(250, "start", 0, 1)


@breaks(Promise.MAJORITY_SAVES)
def a_save_that_only_two_could_flush(run: Sample) -> None:
    run.fault(150, "disk_hung", 0, 1, 2)
    run.fault(250, "disk_thawed", 0, 1, 2)


@breaks(Promise.MAJORITY_SAVES)
def a_save_with_three_disks_unmounted(run: Sample) -> None:
    for t, op in [(130, "kill"), (140, "wipe"), (150, "start"), (250, "remount")]:
        run.fault(t, op, 0, 1, 2)


@breaks(Promise.MAJORITY_SAVES)
def a_save_over_links_that_were_cut(run: Sample) -> None:
    run.faults += [
        {"t": t, "op": op, "link": [r, 5]} for t, op in [(150, "cut"), (250, "mend")] for r in range(3)
    ]


@breaks(Promise.ANSWERED)
def a_replica_that_exited(run: Sample) -> None:
    run.faults.append({"t": 15_000, "op": "kill", "replica": 4, "exit": 1})


@breaks(Promise.KEPT)
def a_saved_state_lost(run: Sample) -> None:
    run.client[-1]["state"] = 3


@breaks(Promise.SERVES)
def a_stall_of_twenty_seconds(run: Sample) -> None:
    run.update(2, 4)["done"] = 20_400


@breaks()
def a_slow_channel_beside_others_of_its_node(run: Sample) -> None:
    run.update(2, 4)["done"] = 8400
    for state in range(1, 20):
        save = {"op": "update", "ch": 3, "t": 500 * state, "done": 500 * state + 2, "result": "saved"}
        run.client.append(save | {"state": state, "secret": secret(bytes([3]) * 32, state - 1)})


@breaks(Promise.SERVES)
def a_stall_of_one_node_while_another_saves(run: Sample) -> None:
    a_slow_channel_beside_others_of_its_node(run)
    run.header["nodes"] = 2


@breaks()
def a_slow_channel_among_the_first_nodes_own(run: Sample) -> None:
    a_stall_of_one_node_while_another_saves(run)
    run.header["first_node_channels"] = 4


@breaks()
def a_stall_of_a_node_that_restarts(run: Sample) -> None:
    a_stall_of_one_node_while_another_saves(run)
    run.faults.append({"t": 4400, "op": "restart_client", "node": 0})


@breaks(Promise.SERVES)
def a_stall_of_one_node_while_another_restarts(run: Sample) -> None:
    a_stall_of_one_node_while_another_saves(run)
    run.faults.append({"t": 4400, "op": "restart_client", "node": 1})


@breaks(Promise.SERVES)
def a_stall_after_a_short_absence(run: Sample) -> None:
    run.update(2, 4).update(t=50_000, done=70_000)
    run.fault(10_000, "pause", 0)
    run.fault(45_000, "kill", 2, 3)
    run.fault(46_000, "resume", 0)


@breaks()
def a_stall_after_a_blackout(run: Sample) -> None:
    run.update(2, 4).update(t=50_000, done=70_000)
    run.fault(45_000, "power_off", 0, 1, 2, 3, 4)
    run.fault(46_000, "start", 0, 1, 2)
    run.fault(69_000, "start", 3, 4)


@breaks(Promise.ANSWERED, Promise.SERVES)
def work_left_standing(run: Sample) -> None:
    run.client.append({"op": "update", "ch": 2, "t": 500, "done": 20_000, "result": "unfinished"})


@breaks()
def work_left_to_a_minority(run: Sample) -> None:
    run.client.append({"op": "update", "ch": 2, "t": 14_000, "done": 20_000, "result": "unfinished"})
    run.fault(18_000, "kill", 0, 1, 2)


@breaks(Promise.CLOSING_FINAL, Promise.NOT_REVOKED)
def a_secret_released_after_the_broadcast(run: Sample) -> None:
    late = {"t": 1500, "done": 1502, "state": 5, "secret": secret(bytes(32), 4), "stake": {"number": 5}}
    run.client.append(run.update(0, 4) | late)


@breaks(Promise.NOT_REVOKED, Promise.ONE_STATE)
def a_revoked_state_that_the_chain_refused(run: Sample) -> None:
    run.submitted.append((2500, "replica3", commitment(0, 3)))


@breaks(Promise.ONE_STATE)
def a_state_that_the_node_never_sent(run: Sample) -> None:
    run.submitted.append((2500, "replica3", commitment(0, 5)))


@breaks(Promise.MAJORITY_SENDS)
def a_penalty_from_a_minority(run: Sample) -> None:
    run.faults.append({"t": 1500, "op": "partition", "sides": [[0, 1], [2, 3, 4]]})


@breaks(Promise.MAJORITY_SENDS)
def a_resend_long_after_the_majority_went(run: Sample) -> None:
    run.fault(3000, "kill", 2, 3, 4)
    run.submitted.append((9000, "replica0", OURS))


@breaks()
def a_send_after_a_long_pause(run: Sample) -> None:
    a_resend_long_after_the_majority_went(run)
    run.fault(3000, "pause", 0)
    run.fault(8900, "resume", 0)


@breaks()
def a_send_that_arrives_just_after_its_sender_lost_power(run: Sample) -> None:
    run.fault(8500, "power_off", 0, 1, 2)
    run.submitted.append((9000, "replica0", OURS))


@breaks(Promise.MAJORITY_SENDS)
def a_send_that_arrives_long_after_its_sender_lost_power(run: Sample) -> None:
    run.fault(3000, "power_off", 0)
    run.submitted.append((9000, "replica0", OURS))


@breaks(Promise.MAJORITY_SENDS)
def a_send_that_arrives_long_after_its_paused_sender_was_killed(run: Sample) -> None:
    run.fault(3000, "pause", 0)
    run.fault(61_000, "kill", 0)
    run.fault(62_000, "kill", 2, 3, 4)
    run.submitted.append((111_000, "replica0", OURS))


@breaks()
def a_send_that_arrives_just_after_its_paused_sender_was_killed(run: Sample) -> None:
    run.fault(3000, "pause", 0)
    run.fault(4000, "kill", 2, 3, 4)
    run.fault(61_000, "kill", 0)
    run.submitted.append((61_500, "replica0", OURS))


@breaks(Promise.MAJORITY_SENDS)
def a_last_send_from_a_minority_that_arrives_as_the_majority_returns(run: Sample) -> None:
    a_resend_long_after_the_majority_went(run)
    run.fault(8500, "kill", 0)
    run.fault(8700, "start", 2, 3, 4)


@breaks(Promise.MAJORITY_SENDS)
def a_penalty_from_a_replica_that_stopped_before_the_cheat(run: Sample) -> None:
    run.fault(1900, "kill", 1)


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_nothing(run: Sample) -> None:
    run.submitted.append((2500, "replica3", commitment(2, 4)))


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_an_htlc_whose_preimage_we_lack(run: Sample) -> None:
    a_close_for_nothing(run)
    run.update(2, 4)["stake"]["received_expiry"] = 219


def _closed_at_expiry(run: Sample, state: int, expiry: int = 202) -> None:
    """That state of channel 2 has an HTLC of ours, which by default falls due at 5000."""
    run.update(2, state)["stake"]["offered_expiry"] = expiry
    ours = commitment(2, 4)
    run.submitted += [(5010, "replica3", ours), (6010, "replica3", spend(ours, 4))]
    run.blocks |= {6000: [ours], 7000: [spend(ours, 4)]}


@breaks()
def a_close_for_an_htlc_that_is_due(run: Sample) -> None:
    _closed_at_expiry(run, state=4)


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_an_htlc_that_the_last_update_removed(run: Sample) -> None:
    _closed_at_expiry(run, state=3)


@breaks()
def a_close_for_an_htlc_that_fell_due_just_after_its_removal(run: Sample) -> None:
    _closed_at_expiry(run, state=3, expiry=199)


def _client_cut_off(run: Sample) -> None:
    run.faults.append({"t": 410, "op": "partition", "sides": [["client"], [0, 1, 2, 3, 4]]})


@breaks()
def a_close_for_a_removed_htlc_whose_revocation_may_be_unsaved(run: Sample) -> None:
    a_close_for_an_htlc_that_the_last_update_removed(run)
    _client_cut_off(run)


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_a_removed_htlc_after_the_client_came_back(run: Sample) -> None:
    a_close_for_a_removed_htlc_whose_revocation_may_be_unsaved(run)
    run.faults.append({"t": 2500, "op": "heal"})


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_a_removed_htlc_whose_revocation_an_update_carried(run: Sample) -> None:
    _closed_at_expiry(run, state=2)
    _client_cut_off(run)


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_a_removed_htlc_well_after_restarts(run: Sample) -> None:
    a_close_for_an_htlc_that_the_last_update_removed(run)
    run.faults += [{"t": t, "op": "restart_client"} for t in range(403, 1400, 47)]


@breaks()
def a_close_for_a_removed_htlc_amid_restarts(run: Sample) -> None:
    a_close_for_an_htlc_that_the_last_update_removed(run)
    run.faults += [{"t": t, "op": "restart_client"} for t in range(403, 5000, 47)]


@breaks(Promise.NOT_NEEDLESS)
def a_close_for_a_removed_htlc_amid_another_nodes_restarts(run: Sample) -> None:
    a_close_for_an_htlc_that_the_last_update_removed(run)
    run.header["nodes"] = 2
    run.faults += [{"t": t, "op": "restart_client", "node": 1} for t in range(403, 5000, 47)]


@breaks(Promise.CLOSED)
def an_expired_htlc_that_closed_nothing(run: Sample) -> None:
    run.update(2, 4)["stake"]["offered_expiry"] = 199


@breaks(Promise.PUNISHED)
def a_penalty_in_the_fourth_block(run: Sample) -> None:
    run.blocks |= {3000: [OUR_SWEEP], 6000: [PENALTY]}


@breaks()
def a_late_penalty_after_a_block_that_nobody_could_see(run: Sample) -> None:
    a_penalty_in_the_fourth_block(run)
    run.fault(2500, "chain_off", 0, 1, 2, 3, 4)
    run.fault(3500, "chain_on", 0)


@breaks(Promise.PUNISHED)
def a_late_penalty_with_two_on_the_chain(run: Sample) -> None:
    a_penalty_in_the_fourth_block(run)
    run.fault(2500, "chain_off", 0, 1, 2)


@breaks(Promise.PUNISHED)
def a_late_penalty_with_every_disk_full_or_hung(run: Sample) -> None:
    a_penalty_in_the_fourth_block(run)
    run.fault(1500, "disk_full", 0, 1)
    run.fault(1500, "disk_hung", 2, 3, 4)


@breaks(Promise.PUNISHED)
def a_late_penalty_with_three_back_from_a_blackout(run: Sample) -> None:
    a_penalty_in_the_fourth_block(run)
    run.fault(2100, "power_off", 0, 1, 2, 3, 4)
    run.fault(2200, "start", 0, 1, 2)


@breaks(Promise.PUNISHED)
def a_late_penalty_when_one_of_the_three_is_empty(run: Sample) -> None:
    a_late_penalty_with_three_back_from_a_blackout(run)
    run.fault(2150, "wipe", 2)


@breaks()
def a_late_penalty_when_one_is_empty_and_the_other_two_were_away(run: Sample) -> None:
    run.fault(2050, "kill", 0, 1)
    a_late_penalty_when_one_of_the_three_is_empty(run)


@breaks(Promise.PUNISHED)
def a_late_penalty_when_the_other_two_left_with_the_revocation(run: Sample) -> None:
    run.fault(2500, "kill", 0, 1)
    run.fault(2550, "power_off", 0, 1, 2, 3, 4)
    run.fault(2600, "wipe", 2)
    run.fault(2650, "start", 0, 1, 2)
    a_penalty_in_the_fourth_block(run)


@breaks(Promise.PUNISHED)
def an_htlc_left_to_the_cheater(run: Sample) -> None:
    run.submitted.append((2010, "replica1", spend(CHEAT, 3, 4)))
    run.blocks[3000] = [spend(CHEAT, 3, 4), OUR_SWEEP]


@breaks(Promise.PUNISHED)
def an_htlc_left_that_is_just_worth_its_fee(run: Sample) -> None:
    an_htlc_left_to_the_cheater(run)
    run.feerates = [{"t": 0, "sat_vb": 280}]


@breaks()
def an_htlc_left_that_costs_more_than_it_brings(run: Sample) -> None:
    an_htlc_left_to_the_cheater(run)
    run.feerates = [{"t": 0, "sat_vb": 290}]


@breaks(Promise.PUNISHED)
def a_second_stage_left_to_the_cheater(run: Sample) -> None:
    an_htlc_left_to_the_cheater(run)
    run.submitted.append((3010, "counterparty", spend(CHEAT, 2, to=LOCKED)))
    run.blocks[4000] = [spend(CHEAT, 2, to=LOCKED)]


@breaks()
def a_second_stage_punished(run: Sample) -> None:
    a_second_stage_left_to_the_cheater(run)
    penalty = spend(spend(CHEAT, 2, to=LOCKED), 0)
    run.submitted.append((4010, "replica1", penalty))
    run.blocks[5000] = [penalty]


@breaks(Promise.PUNISHED, Promise.PAID)
def a_penalty_that_a_reorg_undid_for_good(run: Sample) -> None:
    run.blocks |= {3500: None, 3501: [], 3502: []}


@breaks(Promise.CLOSED)
def a_late_close(run: Sample) -> None:
    run.blocks |= {2000: [CHEAT], 3000: [PENALTY], 4000: [OURS], 5000: [OUR_SWEEP]}


@breaks(Promise.CLOSED)
def a_close_that_was_taken_late(run: Sample) -> None:
    a_late_close(run)
    run.client[-2]["done"] = 3500


def _after_a_full_block(run: Sample, within: int) -> None:
    """Another close fills one of the two blocks that channel 0's may take."""
    a_late_close(run)
    run.client.append(run.client[-2] | {"ch": 2, "within": within})
    other = commitment(2, 4, padding=3_900_000)
    run.submitted += [(1010, "replica0", other), (4010, "replica0", spend(other, 4))]
    run.blocks |= {3000: [PENALTY, other], 6000: [spend(other, 4)]}


@breaks()
def a_close_behind_a_full_block_of_its_equals(run: Sample) -> None:
    _after_a_full_block(run, within=2)


@breaks(Promise.CLOSED)
def a_close_behind_a_full_block_of_less_urgent_ones(run: Sample) -> None:
    _after_a_full_block(run, within=6)


@breaks(Promise.CARRIED_OUT)
def a_channel_called_closing_and_left_open(run: Sample) -> None:
    run.client.append({"op": "mutual_close", "ch": 2, "t": 1000, "done": 1005, "result": "unfinished"})
    run.client.append({"op": "update", "ch": 2, "t": 1002, "done": 1004, "result": "closing"})


@breaks(Promise.NOT_NEEDLESS)
def a_cooperative_close_forced_at_once(run: Sample) -> None:
    run.client[-2] |= {"op": "mutual_close", "result": "published"}


@breaks()
def a_cooperative_close_forced_at_its_deadline(run: Sample) -> None:
    a_cooperative_close_forced_at_once(run)
    run.submitted = [(t + 6000 * (raw in (OURS, OUR_SWEEP)), sender, raw) for t, sender, raw in run.submitted]
    run.blocks |= {2000: [CHEAT], 3000: [PENALTY], 8000: [OURS], 9000: [OUR_SWEEP]}


@breaks(Promise.BUDGET)
def a_penalty_that_gives_the_miners_too_much(run: Sample) -> None:
    run.submitted.append((2010, "replica1", spend(CHEAT, 4, fee=46_000_000)))


@breaks(Promise.BUDGET)
def a_penalty_that_pays_nearly_all_of_a_small_output(run: Sample) -> None:
    run.submitted.append((2010, "replica1", spend(CHEAT, 2, fee=29_000)))


@breaks()
def a_penalty_that_pays_as_much_to_meet_the_going_rate(run: Sample) -> None:
    a_penalty_that_pays_nearly_all_of_a_small_output(run)
    run.feerates = [{"t": 0, "sat_vb": 280}]


def _pay_for_the_cheat(run: Sample, fee: int) -> None:
    change = spend(OURS, 3)
    child = encode([(txid(CHEAT), 0), (txid(change), 0)], [(40_000_000 - 1000 + 330 - fee, SWEEP)])
    run.submitted += [(3010, "replica1", change), (3020, "replica1", child)]
    run.feerates = [{"t": 0, "sat_vb": 50}]


@breaks()
def an_anchor_child_that_pays_the_going_rate_for_a_cheat(run: Sample) -> None:
    _pay_for_the_cheat(run, 25_000)


@breaks(Promise.BUDGET)
def an_anchor_child_that_pays_far_more(run: Sample) -> None:
    _pay_for_the_cheat(run, 100_000)


@breaks(Promise.PAID)
def our_second_stage_left_behind(run: Sample) -> None:
    second_stage = spend(OURS, 2, to=LOCKED, script=HTLC_SCRIPT_START)
    run.submitted.append((3010, "replica1", second_stage))
    run.blocks[4000] = [second_stage]


@breaks(Promise.PAID)
def a_claim_that_pays_a_stranger(run: Sample) -> None:
    run.submitted.append((2010, "replica1", spend(CHEAT, 4, to=LOCKED)))


@breaks(Promise.PAID)
def our_balance_left_behind(run: Sample) -> None:
    run.blocks[3000] = [PENALTY]


def _unknown_close(run: Sample, raw: str) -> None:
    run.alarms.append((2005, f"channel 9d35 was closed by {txid(raw)}, which matches no known state in full"))


@breaks(Promise.ALARMS)
def a_cheat_called_unknown(run: Sample) -> None:
    _unknown_close(run, CHEAT)


@breaks(Promise.ALARMS)
def our_own_close_called_unknown(run: Sample) -> None:
    _unknown_close(run, OURS)


@breaks()
def a_strangers_close_called_unknown(run: Sample) -> None:
    _unknown_close(run, commitment(2, 77))


@breaks(Promise.ALARMS)
def a_call_for_trusted_replicas_with_five(run: Sample) -> None:
    text = (
        f"channel 9d35 was closed by {txid(CHEAT)}, which cannot be explained without three trusted replicas"
    )
    run.alarms.append((8000, text))


@breaks()
def a_call_for_trusted_replicas_with_two(run: Sample) -> None:
    a_call_for_trusted_replicas_with_five(run)
    run.fault(4500, "kill", 0, 1, 2)


@breaks(Promise.ALARMS)
def a_call_for_fee_coins_with_plenty(run: Sample) -> None:
    run.alarms.append((1500, "1 claims are waiting for fee coins: add to the fee wallet"))


@breaks()
def a_call_for_fee_coins_with_none(run: Sample) -> None:
    a_call_for_fee_coins_with_plenty(run)
    run.fee_coins = 0


@breaks()
def a_call_for_fee_coins_for_many_htlcs(run: Sample) -> None:
    a_call_for_fee_coins_with_plenty(run)
    run.update(0, 4)["stake"]["htlcs"] = 966


@breaks(Promise.ALARMS)
def a_call_for_fee_coins_long_after_the_last_claim(run: Sample) -> None:
    run.alarms.append((9500, "1 claims are waiting for fee coins: add to the fee wallet"))
    run.fee_coins = 0


@pytest.mark.parametrize(("change", "expected"), CASES, ids=[change.__name__ for change, _ in CASES])
def test_a_changed_record(change: Change, expected: set[Promise], tmp_path: Path) -> None:
    run = Sample()
    change(run)
    assert set(run.judged(tmp_path).broken) == expected


def test_a_wait_that_safety_needs_is_reported_as_a_stall(tmp_path: Path) -> None:
    run = Sample()
    a_stall_after_a_blackout(run)
    said = str(run.judged(tmp_path))
    assert "stalled 1" in said
    assert "stall: 20000 ms from 50000" in said


def test_a_seed_gives_one_trace() -> None:
    shape = Shape(channels=50, rate=20, storm_ms=10_000, block_ms=1000)
    assert generate(1, shape) == generate(1, shape) != generate(2, shape)
