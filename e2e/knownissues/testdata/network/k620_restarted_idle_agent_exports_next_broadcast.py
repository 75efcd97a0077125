#!/usr/bin/env python3
"""A supervised agent with a spool is idle at `baton end`. Its next broadcast starts in an uplink outage, during which the agent restarts.

With --control, the agent does not restart in the outage.
"""
from support.testbed import *

URL = "rtmp://127.0.0.1:1935"


def main():
    cluster, host, agents = Cluster(), Host(), []
    link = Link(host, "wwan0")

    def supervise_agent():
        while True:
            agents.append(Publisher(host, "news", "--listen", URL, "--spool-directory", "spool"))
            agents[-1].process.wait()
            print("agent:", agents[-1].describe_state(), flush=True)

    def run_encoder():
        if start_ffmpeg(host, 4, "flv", URL + "/live/key").wait():
            raise RuntimeError("the encoder failed")

    start_thread(supervise_agent)
    time.sleep(4)
    run_encoder()
    time.sleep(10)
    run_command(f"{sys.argv[1]} end news")
    time.sleep(8)
    link.is_blocked = True
    run_encoder()
    time.sleep(2)
    if "--control" not in sys.argv:
        agents[-1].process.kill()
    time.sleep(2)
    link.is_blocked = False
    time.sleep(15)
    frame_count = count_video_frames(cluster.open_url("/v1/streams/news/data").read())
    check_result("stored frames", 240, frame_count, frame_count == 240)


run_case(main)
