#!/usr/bin/env python3
"""Trigger: an RTMP encoder runs at half of real time, and an SRT encoder replaces it.
Expected: the SRT encoder is admitted. Got: the takeover outlasts its connect timeout.
"""
import re, sys
sys.dont_write_bytecode = True
from support.testbed import *

IS_SLOW = not IS_CONTROL


def write_tags(output):
    data, offset, start_time = open("input.flv", "rb").read(), 13, time.monotonic()
    try:
        output.write(data[:offset])
        while offset < len(data):
            tag = data[offset:offset + 15 + int.from_bytes(data[offset + 1:offset + 4], "big")]
            offset, seconds = offset + len(tag), int.from_bytes(tag[4:7], "big") / 1000
            due = seconds * (2 if IS_SLOW else 1)
            time.sleep(max(0, start_time + due - time.monotonic()))
            output.write(tag)
    except BrokenPipeError:
        pass


def main():
    cluster, path = Cluster(), "cluster/nodes/a/1/baton.yaml"
    cluster.processes["a"].terminate()
    cluster.processes["a"].wait()
    replace_file(path, re.sub(r"(?m)^direct:.*\n(?:[ #].*\n|\n)*", "", open(path).read()) + "\ndirect:\n  srt_listen: 127.0.0.1:8890\n  rtmp_listen: 127.0.0.1:1935\n")
    cluster.start_node("a")
    require_setup(wait_until(cluster.is_ready, 30), "node a did not restart")
    run_command("ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -t 60 -c:v libx264 -preset ultrafast -g 50 input.flv")
    token = cluster.create_token("news", "publish")
    first = subprocess.Popen(f"ffmpeg -v quiet -analyzeduration 100000 -probesize 20000 -copyts -f flv -i - -c copy -f flv rtmp://127.0.0.1:1935/live/news?token={token}".split(), stdin=subprocess.PIPE, bufsize=0)
    start_thread(write_tags, first.stdin)
    time.sleep(20)
    status = cluster.get_status("news")
    require_setup(status.get("state") == "live", "the RTMP encoder is not live")
    second = subprocess.Popen(f"ffmpeg -nostdin -v quiet -re -i input.flv -c copy -f mpegts srt://127.0.0.1:8890?streamid=publish:news:{token}".split())
    require_setup(wait_until(lambda: second.poll() is not None or cluster.get_status("news")["epoch"] > status["epoch"], 30), "the takeover had no result")
    check_result("the SRT encoder", "a takeover", "a takeover" if second.poll() is None else f"exit status {second.poll()}", second.poll() is None)


run_case(main)
