#!/usr/bin/env python3
"""Usage: measure_start_cost.py BATON [BENCH_FLAG...]

Prints the CPU time of all nodes for a start, for a second of a stream of 32 kbps, and for a takeover.
Each is a difference between phases of one run of `baton bench` with ten nodes and client TLS.
"""
import json, subprocess, sys, tempfile

STREAM_COUNT = 600
# The report has the CPU time of every fifth second, so each phase begins and ends at one.
WORKLOAD = f"""
duration_s: 36
sites: [{", ".join(f"{{name: {region}{index}, region: {region}}}" for region in "abcde" for index in (1, 2))}]
broadcasters: [{{count: {STREAM_COUNT}, bitrate_kbps: 32, chunk_interval_ms: 250, start_s: [10, 15], reconnect_to: other_site}}]
faults: [{{at_s: 30.1, type: disconnect, target: "*", duration_s: 0.01, spread_s: 2}}]
"""

if len(sys.argv) < 2:
    sys.exit(__doc__)
with tempfile.TemporaryDirectory() as directory:
    with open(directory + "/workload.yaml", "w") as file:
        file.write(WORKLOAD)
    subprocess.run([sys.argv[1], "bench", "--client-tls", "--workload", file.name, "--report", directory + "/report.json", *sys.argv[2:]],
                   check=True, stdout=sys.stderr)
    with open(directory + "/report.json") as file:
        report = json.load(file)

cpu_ms = {round(sample["time_s"]): 1000 * sample["total_cpu_s"] for sample in report["resources"]}
idle_rate, steady_rate = (cpu_ms[10] - cpu_ms[5]) / 5, (cpu_ms[30] - cpu_ms[20]) / 10
# By second 20, the mean stream has run for 7.5 s.
start_ms = (cpu_ms[20] - cpu_ms[10] - 2.5 * idle_rate - 7.5 * steady_rate) / STREAM_COUNT
takeover_ms = (cpu_ms[35] - cpu_ms[30] - 5 * steady_rate) / report["handoff_count"]
print(f"start_ms={start_ms:.1f} stream_second_ms={(steady_rate - idle_rate) / STREAM_COUNT:.2f} takeover_ms={takeover_ms:.1f} handoffs={report['handoff_count']}")
