// Tests the cases that a real cluster cannot be made to show. e2e/typescript_test.go has the others.

import assert from "node:assert/strict";
import { EventEmitter, on, once } from "node:events";
import { createServer as createHttpServer } from "node:http";
import { type AddressInfo, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { type WebSocket, WebSocketServer } from "ws";
import { FrameWriter, Publisher, type PublisherOptions } from "./index.js";
import { encodeFrame, FrameType } from "./protocol.js";

/** The node's side of a connection. It sends heartbeats until isSilent is set. */
class Peer {
  isSilent = false;
  private readonly messages: AsyncIterator<Buffer[]>;

  constructor(readonly socket: WebSocket) {
    this.messages = on(socket, "message");
    const timer = setInterval(() => this.isSilent || this.send(FrameType.Heartbeat), 100);
    socket.on("close", () => clearInterval(timer));
  }

  send(type: FrameType, body?: object): void {
    this.socket.send(encodeFrame(type, body));
  }

  sendReceipt(offset: number): void {
    const frame = Buffer.alloc(19);
    frame[0] = FrameType.Receipt;
    for (const index of [1, 9]) frame.writeBigUInt64BE(BigInt(offset), index);
    this.socket.send(frame);
  }

  /** Skips frames of other types. */
  async receiveFrame(type: FrameType): Promise<Buffer> {
    const { value } = await this.messages.next();
    return value[0][0] === type ? value[0] : this.receiveFrame(type);
  }

  async receiveBody(type: FrameType): Promise<Record<string, unknown>> {
    return JSON.parse((await this.receiveFrame(type)).toString("utf8", 1));
  }

  async receiveChunkOffset(): Promise<number> {
    return Number((await this.receiveFrame(FrameType.Chunk)).readBigUInt64BE(1));
  }

  async startSession(offset: number): Promise<this> {
    await this.receiveFrame(FrameType.Hello);
    this.send(FrameType.Session, { resume_token: "T0" });
    assert.equal((await this.receiveBody(FrameType.Hello)).resume_token, "T0");
    this.send(FrameType.Resume, { resume_token: "T1", node: "a", committed_offset: offset });
    return this;
  }
}

async function startNode(context: TestContext) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const events = new EventEmitter();
  const peers = on(events, "peer");
  server.on("connection", (socket) => events.emit("peer", new Peer(socket)));
  context.after(() => server.close());
  await once(server, "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, accept: async (): Promise<Peer> => (await peers.next()).value[0] };
}

/** The publisher knows only the first node. It has sent 3 bytes at offset 100, which are not acked. */
async function startSession(context: TestContext, options: Partial<PublisherOptions> = {}) {
  const [first, second] = [await startNode(context), await startNode(context)];
  const publisher = new Publisher({ servers: [first.url], stream: "news", token: "token", ...options });
  context.after(() => publisher.close());
  publisher.write(Uint8Array.of(1, 2, 3));
  const owner = await (await first.accept()).startSession(100);
  assert.equal(await owner.receiveChunkOffset(), 100);
  return { first, second, publisher, owner };
}

async function expectResumption(peer: Peer): Promise<void> {
  const { resume_token, attempt, acked_offset } = await peer.receiveBody(FrameType.Hello);
  assert.deepEqual({ resume_token, attempt, acked_offset }, { resume_token: "T1", attempt: 2, acked_offset: 100 });
  assert.equal(await peer.receiveChunkOffset(), 100);
}

const options = { timeout: 60_000 };

for (const fault of ["reported silence", "unreported silence", "closed connection", "stall"]) {
  test(`it moves to its standby after: ${fault}`, options, async (context) => {
    const { second, owner } = await startSession(context);
    owner.send(FrameType.Advice, { node: "a", standby: second.url });
    const standby = await second.accept();
    assert.equal((await standby.receiveBody(FrameType.Watch)).node, "a");
    owner.isSilent = fault.endsWith("silence");
    const answerWatch = (data: Buffer) => data[0] === FrameType.Watch && standby.send(FrameType.Notice, { ...JSON.parse(data.toString("utf8", 1)), owner: "alive" });
    if (fault === "reported silence") standby.send(FrameType.Notice, { owner: "silent" });
    if (fault === "unreported silence") standby.socket.on("message", answerWatch);
    if (fault === "closed connection") owner.socket.terminate();
    if (fault === "stall") owner.send(FrameType.Advice, { node: "a", standby: second.url, stalled: true });
    await expectResumption(standby);
  });
}

for (const type of [FrameType.Drain, FrameType.Advice, FrameType.Refuse]) {
  test(`it moves to the node that ${FrameType[type]} names`, options, async (context) => {
    const { second, owner } = await startSession(context);
    owner.send(type, type === FrameType.Advice ? { move_to: second.url } : { code: "overloaded", retryable: true, alternatives: ["ftp://x", second.url] });
    await expectResumption(await second.accept());
  });
}

test("it backs off while nodes refuse it and name each other", options, async (context) => {
  const { first, second, owner } = await startSession(context);
  const startMs = performance.now();
  let peer = owner;
  for (let index = 0; index < 10; index++) {
    const next = index % 2 === 0 ? second : first;
    peer.send(FrameType.Refuse, { code: "no_quorum", retryable: true, alternatives: [next.url] });
    peer = await next.accept();
    await peer.receiveFrame(FrameType.Hello);
  }
  assert(performance.now() - startMs >= 350);
});

test("it replaces a silent connection to its only server", options, async (context) => {
  const { first, owner } = await startSession(context);
  owner.isSilent = true;
  await expectResumption(await first.accept());
});

test("it reconnects after a change of network", options, async (context) => {
  const { first, publisher } = await startSession(context);
  publisher.notifyNetworkChange();
  await expectResumption(await first.accept());
});

test("a new session follows one redirect, and starts again if it is replaced before its first Resume", options, async (context) => {
  const [first, second] = [await startNode(context), await startNode(context)];
  const publisher = new Publisher({ servers: [first.url], stream: "news", token: "token" });
  context.after(() => publisher.close());
  publisher.write(Uint8Array.of(1));
  let peer = await first.accept();
  assert.deepEqual(await peer.receiveBody(FrameType.Hello), { accepts_redirect: true });
  peer.send(FrameType.Session, { redirect_to: second.url });
  peer = await second.accept();
  assert.deepEqual(await peer.receiveBody(FrameType.Hello), { accepts_redirect: false });
  peer.send(FrameType.Session, { resume_token: "T0" });
  peer.send(FrameType.Refuse, { code: "session_replaced" });
  assert.equal((await (await first.accept()).receiveBody(FrameType.Hello)).resume_token, undefined);
});

test("a new session stays if the target of its redirect refuses or ignores the dial", options, async (context) => {
  const [first, silent, closed] = [await startNode(context), createServer().listen(0, "127.0.0.1"), createServer((socket) => socket.destroy()).listen(0, "127.0.0.1")];
  await Promise.all([once(silent, "listening"), once(closed, "listening")]);
  for (const target of [silent.on("connection", (socket) => socket.resume()), closed]) {
    const publisher = new Publisher({ servers: [first.url], stream: "news", token: "token" });
    context.after(() => publisher.close());
    context.after(() => target.close());
    publisher.write(Uint8Array.of(1));
    const peer = await first.accept();
    await peer.receiveFrame(FrameType.Hello);
    peer.send(FrameType.Session, { redirect_to: `http://127.0.0.1:${(target.address() as AddressInfo).port}` });
    assert.deepEqual(await peer.receiveBody(FrameType.Hello), { accepts_redirect: false });
  }
});

test("a full buffer refuses a whole write until an ack frees it", options, async (context) => {
  const { publisher, owner } = await startSession(context, { maxBufferBytes: 4 });
  assert.throws(() => publisher.write(Uint8Array.of(4, 5)), { code: "buffer_full" });
  assert.equal(publisher.getStatus().unackedBytes, 3);
  const space = publisher.waitForSpace(2);
  owner.sendReceipt(103);
  await space;
  publisher.write(Uint8Array.of(4, 5));
  const end = publisher.end();
  assert.equal(await owner.receiveChunkOffset(), 103);
  await owner.receiveFrame(FrameType.End);
  owner.send(FrameType.Ended, { end_offset: 105 });
  assert.equal(await end, 105);
});

for (const [code, fail] of Object.entries({
  session_replaced: (owner: Peer) => owner.send(FrameType.Refuse, { code: "session_replaced" }),
  stream_ended: (owner: Peer) => owner.send(FrameType.Ended, { end_offset: 100 }),
  data_loss: (owner: Peer) => owner.sendReceipt(104),
})) {
  test(`it keeps the unacked bytes after ${code}`, options, async (context) => {
    const { publisher, owner } = await startSession(context);
    const end = publisher.end();
    fail(owner);
    await assert.rejects(end, { code });
    assert.throws(() => publisher.write(Uint8Array.of(4)), { code });
    assert.deepEqual(publisher.listUnackedPayloads(), [Uint8Array.of(1, 2, 3)]);
  });
}

test("it sends a changed token, and retries an expired one", options, async (context) => {
  let token = "old";
  const { first, owner } = await startSession(context, { token: async () => token });
  token = "new";
  assert.deepEqual(await owner.receiveBody(FrameType.Authorize), { token: "new" });
  owner.send(FrameType.Refuse, { code: "token_expired" });
  await expectResumption(await first.accept());
});

test("without a byte it requests no takeover and ends nothing", options, async (context) => {
  const node = await startNode(context);
  for (const hasLateInput of [false, true]) {
    const publisher = new Publisher({ servers: [node.url], stream: "news", token: "token" });
    context.after(() => publisher.close());
    const peer = await node.accept();
    await peer.receiveFrame(FrameType.Hello);
    peer.socket.on("message", (data: Buffer) => assert.equal(data[0], FrameType.Heartbeat));
    peer.send(FrameType.Session, { resume_token: "T0" });
    await once(peer.socket, "close");
    if (hasLateInput) {
      publisher.write(Uint8Array.of(1));
      assert.equal(await (await (await node.accept()).startSession(100)).receiveChunkOffset(), 100);
    } else {
      assert.equal(await publisher.end(), 0);
    }
  }
});

test("it retries every error reply of a gateway", options, async (context) => {
  const statuses = [401, 403, 404, 502];
  const gateway = createHttpServer((_, response) => response.writeHead(statuses.shift() ?? 502).end('{"code":"invalid_token"}')).listen(0, "127.0.0.1");
  context.after(() => gateway.close());
  await once(gateway, "listening");
  const publisher = new Publisher({ servers: [`http://127.0.0.1:${(gateway.address() as AddressInfo).port}`], stream: "news", token: "token" });
  context.after(() => publisher.close());
  while (statuses.length > 0) await once(gateway, "request");
  await once(gateway, "request");
  publisher.write(Uint8Array.of(1));
});

test("a Report precedes the backlog, whose chunks are short", options, async (context) => {
  const node = await startNode(context);
  const publisher = new Publisher({ servers: [node.url], stream: "news", token: "token" });
  context.after(() => publisher.close());
  publisher.write(new Uint8Array(1 << 20));
  const peer = await (await node.accept()).startSession(0);
  await peer.receiveFrame(FrameType.Report);
  const chunk = await peer.receiveFrame(FrameType.Chunk);
  assert.equal(chunk.readBigUInt64BE(1), 0n);
  assert(chunk.length <= 64 << 10);
});

test("writes drive a failover while timers are throttled", options, async (context) => {
  const startInterval = setInterval;
  const throttle = context.mock.method(globalThis, "setInterval", (callback: () => void, delayMs: number) => startInterval(callback, delayMs === 100 ? delayMs : 60_000));
  const { first, publisher, owner } = await startSession(context);
  throttle.mock.restore();
  const timer = setInterval(() => publisher.write(Uint8Array.of(4)), 30);
  context.after(() => clearInterval(timer));
  owner.isSilent = true;
  await expectResumption(await first.accept());
  clearInterval(timer);
});

test("a program that blocks between writes keeps its dial", options, async (context) => {
  const node = await startNode(context);
  const readNowMs = performance.now.bind(performance);
  let blockedMs = 0;
  context.mock.method(performance, "now", () => readNowMs() + blockedMs);
  const publisher = new Publisher({ servers: [node.url], stream: "news", token: "token" });
  context.after(() => publisher.close());
  publisher.write(Uint8Array.of(1));
  const peer = await node.accept();
  blockedMs += 6000; // The reply to the dial is still unread.
  publisher.write(Uint8Array.of(2));
  const closing = once(peer.socket, "close").then(() => "closed");
  assert.equal(await Promise.race([closing, peer.startSession(100).then(() => peer.receiveChunkOffset())]), 100);
});

test("a step of the calendar does not age the backlog", options, async (context) => {
  const { publisher } = await startSession(context);
  const readCalendarMs = Date.now;
  context.mock.method(Date, "now", () => readCalendarMs() + 3_600_000);
  assert(publisher.getStatus().backlogMs < 3_600_000);
});

test("a failure hands over the frames that wait for the other track", options, async (context) => {
  const node = await startNode(context);
  const publisher = new Publisher({ servers: [node.url], stream: "news", token: "token" });
  new FrameWriter(publisher, { video: "h264", audio: "aac" }, options.timeout).writeVideo({ data: Uint8Array.of(0, 0, 1, 0x65), timestampMicroseconds: 0, isKeyframe: true });
  (await node.accept()).send(FrameType.Refuse, { code: "invalid_token" });
  await assert.rejects(publisher.done, { code: "invalid_token" });
  assert.equal(publisher.listUnackedPayloads().length, 1);
});

test("invalid options are refused", () => {
  const valid = { servers: ["http://127.0.0.1:1"], stream: "news", token: "token" };
  assert.throws(() => new Publisher({ ...valid, stream: "../x" }), { code: "bad_stream_name" });
  assert.throws(() => new Publisher({ ...valid, servers: [] }), /servers is empty/);
  assert.throws(() => new Publisher({ ...valid, servers: ["http://127.0.0.1:1?token=secret"] }), /^TypeError: server 1 of 1 is not a URL[^?]*$/);
  assert.throws(() => new Publisher({ ...valid, maxBufferBytes: NaN }), /maxBufferBytes=NaN/);
});
