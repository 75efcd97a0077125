#!/usr/bin/env python3
"""Measures the delay from camera to decoded picture, and how soon readers are live again after uplink outages.

  measure_live_delay.py BATON --uplink-mbps 50 --outage-count 0 --outputs srt,rtmp_far_city,hls
  measure_live_delay.py BATON --live-first --uplink-mbps 7.5 --outage-seconds 20
  measure_live_delay.py BATON --live-first --uplink-mbps 9 --outage-seconds 10 --outage-count 3 --changes-city

Each frame carries its capture time as a barcode, and the delay is the time of its decoding minus that.
The stream is 320x180 noise at 30 fps, 6 Mbit/s in total, with a 2 s GOP and AAC. It goes by RTMP to
`baton publish --listen`, and from there to `baton dev` through a token bucket with a 100 ms queue and no delay.
At the end the encoder stops, the backlog clears, and the recording is compared with the captured frames.

Requires root, iproute2 and ffmpeg, and for hls also chromium and `npm ci --prefix e2e/browser`.
It runs in private network and mount namespaces.
"""
import argparse, http.server, json, os, shutil, signal, statistics, subprocess, sys, tempfile, threading, time
import urllib.parse, urllib.request
from collections.abc import Callable, Iterator
from typing import IO, NamedTuple, TypedDict

WIDTH, HEIGHT, FRAME_RATE, BLOCK_SIZE = 320, 180, 30, 16
BLOCKS_PER_ROW, BARCODE_BITS = WIDTH // BLOCK_SIZE, 40
PIXEL_INDEXES = [(bit // BLOCKS_PER_ROW * BLOCK_SIZE + 8) * WIDTH + bit % BLOCKS_PER_ROW * BLOCK_SIZE + 8 for bit in range(BARCODE_BITS)]
LOW_DELAY_INPUT = "-fflags nobuffer -flags low_delay -probesize 200000 -analyzeduration 300000 -threads 1".split()
REPORTER = ["ip", "netns", "exec", "reporter"]
# Readers start at READER_START_SECONDS, and their usual delay is the median from STEADY_START_SECONDS to the first outage.
READER_START_SECONDS, STEADY_START_SECONDS = 4, 10
HLS_JS_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../e2e/browser/node_modules/hls.js/dist/hls.min.js")
# The player has the default settings of hls.js. It posts the display time and the barcode's bits of each new picture.
PLAYER_PAGE = f"""<!doctype html><video muted autoplay></video><script src="/hls.js"></script><script>
const video = document.querySelector("video"), hls = new Hls();
const context = new OffscreenCanvas({WIDTH}, {HEIGHT}).getContext("2d", {{willReadFrequently: true}});
hls.loadSource(location.hash.slice(1));
hls.attachMedia(video);
let previousBits;
setInterval(() => {{
  if (video.readyState < 2) return;
  const displayTime = Date.now() / 1000;
  context.drawImage(video, 0, 0);
  const pixels = context.getImageData(0, 0, {WIDTH}, {2 * BLOCK_SIZE}).data;
  const bits = {PIXEL_INDEXES}.map((index) => +(pixels[4 * index] > 128)).join("");
  if (bits !== previousBits) fetch("/", {{method: "POST", body: JSON.stringify([displayTime, bits])}});
  previousBits = bits;
}}, 30);
</script>"""


class Node(TypedDict):
    name: str
    url: str
    rtmp_url: str
    srt_url: str


class Cluster(TypedDict):
    token: str
    nodes: list[Node]


class StreamStatus(TypedDict):
    owner: str
    committed_offset: int


class Sample(NamedTuple):
    decode_seconds: float
    delay_seconds: float
    timestamp_ms: int


Redirection = int | IO[bytes]
processes: list[subprocess.Popen[bytes]] = []
samples: dict[str, list[Sample]] = {}
captured_times: list[int] = []
outage_ends: list[float] = []
owners: list[str] = []
is_stopping = threading.Event()
arguments: argparse.Namespace
cluster: Cluster
data_directory: str
start_time: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("baton")
    parser.add_argument("--outputs", default="live,in_order", help="comma-separated: live, in_order, srt, rtmp, hls; each also with the suffix _far_city")
    parser.add_argument("--live-first", action="store_true")
    parser.add_argument("--publish-flags", default="", help="further flags of baton publish")
    parser.add_argument("--uplink-mbps", type=float, default=7.5)
    parser.add_argument("--outage-start-seconds", type=float, default=20)
    parser.add_argument("--outage-seconds", type=float, default=20)
    parser.add_argument("--outage-count", type=int, default=1)
    parser.add_argument("--outage-period-seconds", type=float, default=60)
    parser.add_argument("--changes-city", action="store_true", help="the owner before each outage is unreachable after it")
    parser.add_argument("--observe-seconds", type=float, default=30, help="time after the last outage")
    parser.add_argument("--output-directory", help="keeps logs and samples.json")
    return parser.parse_args()


def start_process(name: str, command: list[str], stdin: Redirection = subprocess.DEVNULL, stdout: Redirection | None = None,
                  bufsize: int = -1) -> subprocess.Popen[bytes]:
    log_file = open(os.path.join(arguments.output_directory, name + ".log"), "ab")
    processes.append(subprocess.Popen(command, bufsize, stdin=stdin, stdout=stdout or log_file, stderr=log_file, start_new_session=True))
    return processes[-1]


def start_thread(function: Callable[..., None], *parameters: str) -> threading.Thread:
    thread = threading.Thread(target=function, args=parameters, daemon=True)
    thread.start()
    return thread


def run_shell(script: str) -> bytes:
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE).stdout


def sleep_until(seconds: float) -> None:
    time.sleep(max(0, start_time + seconds - time.time()))


def create_network() -> None:
    """Connects the namespace `reporter` through the bridge in `router` to this namespace's 127.0.0.1."""
    run_shell("""
    mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns
    ip link set lo up; ip netns add reporter; ip netns add router
    ip link add cluster0 address 02:00:00:00:00:01 type veth peer name up0 netns router
    ip -n reporter link add modem0 address 02:00:00:00:00:02 type veth peer name down0 netns router
    ip -n router link add bridge0 type bridge
    for port in up0 down0; do ip -n router link set $port master bridge0 up; done
    ip -n router link set bridge0 up
    ip netns exec router sysctl -qew net.bridge.bridge-nf-call-iptables=0
    ip address add 192.0.2.1/24 dev cluster0; ip link set cluster0 up
    ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev cluster0
    sysctl -qw net.ipv4.conf.all.route_localnet=1
    ip netns exec reporter sh -ec '
      sysctl -qw net.ipv4.conf.all.route_localnet=1
      ip link set lo up; ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.2/32 dev lo
      ip address add 192.0.2.2/24 dev modem0; ip link set modem0 gso_max_segs 1 up
      ip neighbour add 192.0.2.1 lladdr 02:00:00:00:00:01 dev modem0
      ip route add 127.0.0.1/32 via 192.0.2.1 src 192.0.2.2'""")
    set_uplink_state(True)


def set_uplink_state(is_up: bool) -> None:
    uplink = f"tbf rate {arguments.uplink_mbps}mbit burst 16k latency 100ms"
    run_shell(f"tc -n router qdisc replace dev up0 root {uplink if is_up else 'pfifo limit 0'}\n"
              f"tc -n router qdisc replace dev down0 root pfifo limit {1000 if is_up else 0}")


def block_node(node: Node) -> None:
    """Discards the replies of node to the reporter, in place of those of the node that was blocked before."""
    port = urllib.parse.urlparse(node["url"]).port
    run_shell(f"ip rule del priority 10 2>/dev/null || true; ip rule add priority 10 to 192.0.2.2 sport {port} blackhole")


def count_uplink_bytes() -> int:
    return int(json.loads(run_shell("ip -s -j link show cluster0"))[0]["stats64"]["rx"]["bytes"])


def compute_checksum(timestamp_ms: int) -> int:
    return (sum(timestamp_ms.to_bytes(4, "big")) * 7 + 90) & 255


def parse_barcode(bits: str) -> int | None:
    """Returns the capture time in ms, or None if the checksum is wrong."""
    timestamp_ms, checksum = divmod(int(bits, 2), 256)
    return timestamp_ms if checksum == compute_checksum(timestamp_ms) else None


def build_frame(timestamp_ms: int, noise: bytes) -> bytes:
    bits = format(timestamp_ms << 8 | compute_checksum(timestamp_ms), "040b")
    rows = [b"".join((b"\xeb" if bit == "1" else b"\x10") * BLOCK_SIZE for bit in bits[index:index + BLOCKS_PER_ROW])
            for index in (0, BLOCKS_PER_ROW)]
    return rows[0] * BLOCK_SIZE + rows[1] * BLOCK_SIZE + noise + b"\x80" * (WIDTH * HEIGHT // 2)


def run_encoder() -> None:
    noise_frames = [os.urandom(WIDTH * (HEIGHT - 2 * BLOCK_SIZE)) for _ in range(31)]
    encoder = start_process("encoder", [*REPORTER, "ffmpeg", *f"""-v warning -probesize 32 -analyzeduration 0 -f rawvideo
        -pix_fmt yuv420p -s {WIDTH}x{HEIGHT} -r {FRAME_RATE} -i - -f lavfi -i sine=r=48000 -shortest -c:v libx264 -threads 1
        -preset ultrafast -tune zerolatency -g 60 -sc_threshold 0 -b:v 5600k -maxrate 5600k -bufsize 1000k -c:a aac -b:a 128k
        -ac 2 -flush_packets 1 -tcp_nodelay 1 -f flv rtmp://127.0.0.2:1935/live/news""".split()], stdin=subprocess.PIPE, bufsize=0)
    assert encoder.stdin
    while not is_stopping.is_set():
        seconds = len(captured_times) / FRAME_RATE
        sleep_until(seconds)
        captured_times.append(int(seconds * 1000))
        encoder.stdin.write(build_frame(captured_times[-1], noise_frames[len(captured_times) % 31]))
    encoder.stdin.close()
    encoder.wait()


def decode_timestamps(name: str, input_arguments: list[str], stdin: Redirection) -> Iterator[int]:
    """Yields the capture time of each picture with a valid barcode."""
    decoder = start_process("decoder-" + name, ["ffmpeg", "-v", "warning", *input_arguments,
        *f"-an -vsync passthrough -vf crop={WIDTH}:32:0:0 -threads 1 -pix_fmt gray -flush_packets 1 -f rawvideo -".split()],
        stdin=stdin, stdout=subprocess.PIPE)
    assert decoder.stdout
    while len(frame := decoder.stdout.read(WIDTH * 32)) == WIDTH * 32:
        timestamp_ms = parse_barcode("".join("1" if frame[index] > 128 else "0" for index in PIXEL_INDEXES))
        if timestamp_ms is not None:
            yield timestamp_ms


def read_stream(node: Node, *flags: str) -> IO[bytes]:
    reader = start_process("read", [arguments.baton, "read", "news", *flags, "--server", node["url"]], stdout=subprocess.PIPE)
    assert reader.stdout
    return reader.stdout


def record_sample(name: str, display_time: float, timestamp_ms: int) -> None:
    now = display_time - start_time
    samples.setdefault(name, []).append(Sample(now, now - timestamp_ms / 1000, timestamp_ms))


def play_hls(name: str, node: Node) -> None:
    hls_js = open(HLS_JS_PATH, "rb").read()

    class PlayerHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_script = self.path == "/hls.js"
            self.send_response(200)
            self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
            self.end_headers()
            self.wfile.write(hls_js if is_script else PLAYER_PAGE.encode())

        def do_POST(self) -> None:
            display_time, bits = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            timestamp_ms = parse_barcode(bits)
            if timestamp_ms is not None:
                record_sample(name, display_time, timestamp_ms)
            self.send_response(204)
            self.end_headers()

        def log_message(self, format: str, *parameters: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), PlayerHandler)
    # As root, Chromium does not start with its sandbox. This namespace has no route to any other host.
    start_process("chromium-" + name, ["chromium", *"""--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking
        --disable-background-timer-throttling --remote-debugging-port=0""".split(), f"--user-data-dir={data_directory}/{name}",
        f"http://127.0.0.1:{server.server_port}/#{node['url']}/v1/streams/news/hls/live.m3u8?token={cluster['token']}"])
    server.serve_forever()


def measure_output(name: str) -> None:
    output = name.removesuffix("_far_city")
    node, url = cluster["nodes"][0 if output == name else -1], "-"
    stdin: Redirection = subprocess.DEVNULL
    if output == "hls":
        return play_hls(name, node)
    if output == "srt":
        url = f"{node['srt_url']}?streamid=read:news:{cluster['token']}"
    elif output == "rtmp":
        url = f"{node['rtmp_url']}/news?token={cluster['token']}"
    else:
        stdin = read_stream(node, "--follow", "--latest-keyframe" if output == "in_order" else "--live")
    for timestamp_ms in decode_timestamps(name, [*LOW_DELAY_INPUT, "-i", url], stdin):
        record_sample(name, time.time(), timestamp_ms)


def read_status() -> StreamStatus:
    status: StreamStatus = json.load(urllib.request.urlopen(f"{cluster['nodes'][0]['url']}/v1/streams/news?token={cluster['token']}", timeout=10))
    return status


def start_cluster() -> Cluster:
    start_process("dev", [arguments.baton, "dev", "--directory", data_directory + "/cluster"])
    deadline = time.time() + 60
    while not os.path.exists(data_directory + "/cluster/dev.json"):
        if time.time() > deadline:
            sys.exit("baton dev did not write dev.json within 60 s")
        time.sleep(0.2)
    started: Cluster = json.load(open(data_directory + "/cluster/dev.json"))
    os.environ.update(BATON_TOKEN=started["token"], BATON_SERVER=",".join(node["url"] for node in started["nodes"]), STATE_DIRECTORY=data_directory)
    return started


def run_outages() -> None:
    for index in range(arguments.outage_count):
        sleep_until(arguments.outage_start_seconds + index * arguments.outage_period_seconds)
        owner = read_status()["owner"]
        owners.append(owner)
        set_uplink_state(False)
        if arguments.changes_city:
            block_node(next(node for node in cluster["nodes"] if node["name"] == owner))
        time.sleep(arguments.outage_seconds)
        outage_ends.append(time.time() - start_time)
        set_uplink_state(True)
    time.sleep(arguments.observe_seconds)
    owners.append(read_status()["owner"])


def find_time_to_live(rows: list[Sample], usual_delay: float, start: float, end: float) -> str:
    """Returns the time from start after which every picture until end is within 1 s of usual_delay."""
    last_late = max([start, *(now for now, delay, _ in rows if start < now < end and delay > usual_delay + 1)])
    first_live = min((now for now, _, _ in rows if last_late < now < end - 2), default=None)
    return "never" if first_live is None else f"{first_live - start:.2f}"


def print_output(name: str, end: float) -> None:
    rows = [row for row in samples.get(name, []) if STEADY_START_SECONDS <= row.decode_seconds < end]
    steady_delays = [delay for now, delay, _ in rows if now < arguments.outage_start_seconds]
    if not steady_delays:
        print(f"{name:17} decoded no frame between {STEADY_START_SECONDS} s and the first outage, and {len(rows)} after that")
        return
    usual_delay = statistics.median(steady_delays)
    ends = [*(outage_end - arguments.outage_seconds for outage_end in outage_ends[1:]), end]
    steps = [later.timestamp_ms - earlier.timestamp_ms for earlier, later in zip(rows, rows[1:])]
    print(f"{name:17} usual_delay={usual_delay:.2f} max_delay={max(row.delay_seconds for row in rows):.2f} last_delay={rows[-1].delay_seconds:.2f}",
          f"skipped={sum(step for step in steps if step > 100) / 1000:.1f} repeated_frames={sum(step <= 0 for step in steps)}",
          f"time_to_live={','.join(find_time_to_live(rows, usual_delay, *period) for period in zip(outage_ends, ends))}")


def print_recording() -> None:
    recorded = list(decode_timestamps("recording", ["-i", "-"], read_stream(cluster["nodes"][0])))
    payload_bytes = read_status()["committed_offset"]
    print(f"recording         captured_frames={len(captured_times)} recorded_frames={len(recorded)} is_exact={recorded == captured_times}",
          f"uplink_to_payload={count_uplink_bytes() / payload_bytes:.3f} owners={','.join(owners)}")


arguments = parse_arguments()
if not os.environ.get("IS_IN_NAMESPACE"):
    environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**environment, "IS_IN_NAMESPACE": "1"})

arguments.baton = os.path.abspath(arguments.baton)
run_shell("mount -t tmpfs tmpfs /dev/shm")
data_directory = tempfile.mkdtemp(prefix="baton-delay-", dir="/dev/shm")
arguments.output_directory = arguments.output_directory or data_directory
os.makedirs(arguments.output_directory, exist_ok=True)
os.environ["XDG_STATE_HOME"] = arguments.output_directory
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try:
    create_network()
    cluster = start_cluster()
    agent = start_process("agent", [*REPORTER, arguments.baton, "publish", "news", "--listen", "rtmp://127.0.0.2:1935",
                                    *["--live-first"] * arguments.live_first, *arguments.publish_flags.split()])
    time.sleep(1)
    start_time = time.time()
    encoder_thread = start_thread(run_encoder)
    sleep_until(READER_START_SECONDS)
    for output in arguments.outputs.split(","):
        start_thread(measure_output, output)
    run_outages()
    end_seconds = time.time() - start_time
    is_stopping.set()
    encoder_thread.join()
    time.sleep(1)
    agent.send_signal(signal.SIGINT)
    if agent.wait() != 0:
        sys.exit(f"baton publish exited with status {agent.returncode}")
    for output in arguments.outputs.split(","):
        print_output(output, end_seconds)
    print_recording()
finally:
    is_stopping.set()
    with open(os.path.join(arguments.output_directory, "samples.json"), "w") as file:
        json.dump({"outage_ends": outage_ends, "samples": samples}, file)
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        for process in reversed(processes):
            if process.poll() is None:
                os.killpg(process.pid, signal_number)
        time.sleep(2)
    shutil.rmtree(data_directory, ignore_errors=True)
