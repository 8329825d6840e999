from collections import Counter

import pytest

from trimfan._balancing import LatencyWindow, Reason, RetryPolicy, RootLoad, select_root


class FakePeer:
    def __init__(self, delay_us=0, open_call_count=0):
        self.load = RootLoad(0)
        self.load.record_report({"trimfan-delay-us": str(delay_us)}, 0)
        self.open_call_count = open_call_count
        self.report_request_count = 0

    def count_open_calls(self):
        return self.open_call_count

    def request_report(self):
        self.report_request_count += 1


def measure_shares(peers, now=0):
    counts = Counter(select_root(peers, lambda _: True, now) for _ in range(3000))
    return [counts[peer] / 3000 for peer in peers]


def test_slow_third_of_many_roots_gets_almost_no_calls_and_one_health_check_each():
    peers = [FakePeer(40_000) for _ in range(50)] + [FakePeer(1000) for _ in range(100)]

    assert sum(measure_shares(peers, now=2)[:50]) < 0.005
    assert [peer.report_request_count for peer in peers] == [1] * 50 + [0] * 100


def test_roots_share_the_calls_when_all_are_slow():
    assert measure_shares([FakePeer(80_000), FakePeer(90_000)]) == pytest.approx([0.5, 0.5], abs=0.05)


def test_open_calls_and_refusals_lower_a_share():
    refusing = FakePeer()
    for _ in range(64):
        refusing.load.record_admission(False)

    assert measure_shares([FakePeer(), FakePeer(open_call_count=3)]) == pytest.approx([0.8, 0.2], abs=0.05)
    assert measure_shares([FakePeer(), refusing])[1] < 0.12
    assert refusing.load.is_overloaded()


def test_late_responses_count_without_a_report_and_are_forgotten():
    peers = [FakePeer(), FakePeer()]
    for _ in range(4):
        peers[0].load.record_latency(1, 0)

    assert measure_shares(peers, now=0)[0] < 0.01
    assert measure_shares(peers, now=10)[0] == pytest.approx(0.5, abs=0.05)


def test_three_strikes_in_a_row_eject_a_root_for_a_second():
    load = RootLoad(0)
    load.add_strike(0)
    load.clear_strikes()
    load.add_strike(0)
    load.add_strike(0)
    assert not load.is_ejected(0)

    load.add_strike(0)
    assert (load.is_ejected(0.99), load.is_ejected(1)) == (True, False)


def test_hedge_needs_an_unusual_age_and_time_to_end():
    latencies = LatencyWindow()
    assert (latencies.compute_slow_age_s(300, 0), latencies.is_hedge_likely_to_end(1)) == (0, True)
    for latency_s in range(100):
        latencies.add_sample(latency_s)

    assert (latencies.compute_slow_age_s(300, 0), latencies.compute_slow_age_s(90, 0)) == (97, 60)
    # 39% of the calls take over two thirds of that deadline, so 8% of them are 3% of all.
    assert [latencies.compute_slow_age_s(90, index / 100) for index in range(100)] == [60] * 8 + [97] * 92
    assert (latencies.is_hedge_likely_to_end(25), latencies.is_hedge_likely_to_end(26)) == (False, True)


def test_hedges_of_large_requests_stay_within_the_share_of_bytes():
    policy = RetryPolicy()
    sizes = [100_000 if index % 50 == 49 else 1000 for index in range(50_000)]
    hedged_byte_count = 0

    for size in sizes:
        policy.record_request((), 120, size)
        if size > 1000 and policy.try_acquire_attempt(Reason.SLOW, size):
            hedged_byte_count += size

    assert hedged_byte_count / sum(sizes) == pytest.approx(0.04, abs=0.005)
    assert policy.try_acquire_attempt(Reason.STALLED, 100_000)
