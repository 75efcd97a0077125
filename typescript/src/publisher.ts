// Rule numbers refer to "Resuming" in docs/protocol.md.

import { Backlog } from "./backlog.js";
import { BacklogStore } from "./backlog_store.js";
import { BitrateAdvisor } from "./bitrate.js";
import { readClockMs } from "./clock.js";
import type { Connection } from "./connection.js";
import { BatonError, toError } from "./error.js";
import { addressChunk, type ChunkOptions, encodeChunk, FrameType, maxPayloadBytes, type NodeFrame } from "./protocol.js";
import { Router } from "./router.js";

/** 13 minutes at 2.5 Mbit/s. */
const defaultMaxBufferBytes = 256 << 20;
/** What may be in transit. A node accepts 4 MiB and 1,024 chunks beyond those that it has assembled. */
const windowBytes = 2 << 20;
const windowChunkCount = 1000;
const tickMs = 50;
const reportIntervalMs = 1000;
const saveIntervalMs = 250;
const inputTimeoutMs = 6000;

export interface PublisherOptions {
  /** Base URLs, such as https://ingest.example.com, in order of preference. */
  servers: string[];
  stream: string;
  /** A function is called every second, so it should cache. A changed token takes effect without a reconnect. */
  token: string | (() => string | Promise<string>);
  /** The limit of unacked bytes, all of which are in memory. The default is 256 MiB. */
  maxBufferBytes?: number;
  /** Reports that a node has taken over the stream, which continues from offset. */
  onResume?: (event: { node: string; server: string; offset: number }) => void;
  /** Reports a failure that the Publisher retries. */
  onDisconnect?: (error: Error) => void;
}

export interface PublisherStatus {
  isConnected: boolean;
  /** The node of the last takeover, or "". */
  node: string;
  ackedBytes: number;
  unackedBytes: number;
  /** The time since the oldest unacked byte was written. */
  backlogMs: number;
  /** What the buffer can still take. */
  freeBytes: number;
  /** The rate of writes at which the backlog clears and stays small. It is Infinity while no limit is known. */
  recommendedBitsPerSecond: number;
  /** The latest failure since the last progress. */
  lastError: Error | undefined;
}

/**
 * Appends one session to a stream, and replaces the stream's current publisher at its first byte. It keeps every chunk
 * until it is acked, and after a lost connection continues on any node at the exact byte.
 */
export class Publisher {
  /** Resolves to the end offset after end. It rejects after close, and after a failure that no retry can fix. */
  readonly done: Promise<number>;
  readonly maxBufferBytes: number;

  private readonly backlog = new Backlog();
  private readonly advisor = new BitrateAdvisor();
  private readonly router: Router;
  private readonly store: BacklogStore;
  private readonly timer: ReturnType<typeof setInterval>;
  private reportMs = performance.now();
  private saveMs = performance.now();
  private isRefreshingToken = false;
  private readonly flushCallbacks: (() => void)[] = [];
  private settle!: (result: number | Error) => void;
  private stopError?: Error;
  private lastError?: Error;
  private waiters: (() => void)[] = [];

  private resumeToken = "";
  private attempt = 0;
  /** The offset of the session's first byte. It is undefined until the first Resume. */
  private startOffset?: number;
  private node = "";
  private refusalCount = 0;
  private wasRedirected = false;
  private isEnding = false;
  /** Set from a node's acceptance of the token until the first byte. There is no connection meanwhile. */
  private isAwaitingInput = false;
  /** The time of the last ack, if a pause of the input means that its source has stopped. */
  private activeClockMs?: number;

  /** The state of the current attempt. It is undefined until a Hello with a resume token. */
  private sending?: { connection: Connection; nextIndex: number; assembledPosition: number; hasResumed: boolean; hasSentEnd: boolean };

  /** Connects in the background. */
  constructor(private readonly options: PublisherOptions) {
    if (!/^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$/.test(options.stream)) {
      throw new BatonError("bad_stream_name", `stream=${JSON.stringify(options.stream)}, expected 1 to 128 of A-Z a-z 0-9 . _ - that start with a letter or digit`);
    }
    this.maxBufferBytes = options.maxBufferBytes ?? defaultMaxBufferBytes;
    if (!(this.maxBufferBytes > 0)) throw new RangeError(`maxBufferBytes=${this.maxBufferBytes}, expected a positive number`);
    this.router = new Router(parseServers(options.servers), options.stream, {
      handleOwner: (connection) => this.sendHello(connection),
      handleFrame: (frame) => {
        this.handleFrame(frame);
        this.runPeriodicTasks();
      },
      handleFailure: (error) => this.recordFailure(error),
    });
    this.done = new Promise((resolve, reject) => {
      this.settle = (result) => (typeof result === "number" ? resolve(result) : reject(result));
    });
    this.done.catch(() => {}); // write and end report the error too.
    this.store = new BacklogStore(options.stream, this.backlog);
    this.timer = setInterval(() => this.runTimers(), tickMs);
    void this.refreshToken();
  }

  /** The id of this publisher's SavedBacklog. */
  get backlogId(): string {
    return this.store.id;
  }

  /**
   * Copies payload into the buffer, and returns before it is acked. If payload does not fit, it throws
   * buffer_full and takes none of it; waitForSpace avoids that.
   */
  write(payload: Uint8Array, options: ChunkOptions = {}): void {
    this.checkSpace(payload.length);
    this.appendPayload(payload, options);
  }

  /** Throws what a write of byteCount bytes would. */
  checkSpace(byteCount: number): void {
    if (this.stopError) throw this.stopError;
    if (this.isEnding) throw new BatonError("closed", "write was called after end");
    if (byteCount > this.countFreeBytes()) {
      throw new BatonError("buffer_full", `${byteCount} bytes do not fit: unackedBytes=${this.backlog.byteCount}, maxBufferBytes=${this.maxBufferBytes}`);
    }
  }

  /**
   * Is write without checkSpace, for input that cannot be refused any more, such as the frames inside an encoder.
   * After a failure, listUnackedPayloads returns it. It must not follow end.
   */
  appendPayload(payload: Uint8Array, options: ChunkOptions): void {
    const nowMs = readClockMs();
    for (let start = 0; start < payload.length; start += maxPayloadBytes) {
      const chunkOptions = start === 0 ? options : { timestampMicroseconds: options.timestampMicroseconds };
      this.backlog.appendChunk(encodeChunk(payload.subarray(start, start + maxPayloadBytes), nowMs, chunkOptions), nowMs);
    }
    if (this.stopError) return void this.store.save();
    if (this.isAwaitingInput && payload.length > 0) {
      this.isAwaitingInput = false;
      this.router.reconnect();
    }
    this.sendChunks();
    this.runTimers();
  }

  /** Registers a writer that holds input. flush runs before the publisher ends or stops. */
  addFlushCallback(flush: () => void): void {
    this.flushCallbacks.push(flush);
  }

  /** Resolves once the buffer can take byteCount bytes. */
  async waitForSpace(byteCount: number): Promise<void> {
    if (byteCount > this.maxBufferBytes) throw new RangeError(`byteCount=${byteCount} exceeds maxBufferBytes=${this.maxBufferBytes}`);
    while (byteCount > this.countFreeBytes()) {
      if (this.stopError) throw this.stopError;
      await new Promise<void>((resolve) => this.waiters.push(resolve));
    }
  }

  /** Waits until every byte is acked, and ends the stream. It returns the end offset. Without a byte it ends nothing, and returns 0. */
  end(): Promise<number> {
    for (const flush of this.flushCallbacks) flush();
    this.isEnding = true;
    if (this.isAwaitingInput) this.finish(0);
    this.sendChunks();
    return this.done;
  }

  /** Disconnects without ending the stream. listUnackedPayloads has what was not delivered. */
  close(): void {
    this.stop(new BatonError("closed", `the publisher was closed with unackedBytes=${this.backlog.byteCount}`));
  }

  /** Returns the bytes that no node has confirmed, also after a failure. The stream may have the first of them. */
  listUnackedPayloads(): Uint8Array<ArrayBuffer>[] {
    return this.backlog.listPayloads();
  }

  /** Replaces the connections at once. Call it when the device has changed its network. */
  notifyNetworkChange(): void {
    if (!this.stopError && !this.isAwaitingInput) this.router.reconnect();
  }

  /** Says that the input is media. After 6 s without a write, the broadcast is then interrupted until the next. */
  expectContinuousInput(): void {
    this.activeClockMs ??= readClockMs();
  }

  getStatus(): PublisherStatus {
    const backlogMs = this.backlog.getAgeMs(readClockMs());
    return {
      isConnected: this.getSending()?.hasResumed ?? false,
      node: this.node,
      ackedBytes: this.backlog.ackedPosition,
      unackedBytes: this.backlog.byteCount,
      backlogMs,
      freeBytes: this.countFreeBytes(),
      recommendedBitsPerSecond: this.advisor.recommendBitrate(this.backlog.byteCount, backlogMs) || Infinity,
      lastError: this.lastError,
    };
  }

  private countFreeBytes(): number {
    return Math.max(0, this.maxBufferBytes - this.backlog.byteCount);
  }

  /** A hidden tab gets a timer only once per second or minute, so writes run this too. */
  private runTimers(): void {
    this.router.advance();
    this.runPeriodicTasks();
  }

  private runPeriodicTasks(): void {
    const nowMs = performance.now();
    if (this.stopError) return;
    if (nowMs - this.reportMs >= reportIntervalMs) {
      this.sendReport();
      if (!this.isRefreshingToken) void this.refreshToken();
    }
    if (nowMs - this.saveMs >= saveIntervalMs) {
      this.saveMs = nowMs;
      void this.store.save();
    }
  }

  private getSending() {
    return this.sending?.connection === this.router.owner ? this.sending : undefined;
  }

  private async refreshToken(): Promise<void> {
    const { token } = this.options;
    this.isRefreshingToken = true;
    try {
      const value = typeof token === "string" ? token : await token();
      if (!this.stopError) this.router.setToken(value);
    } catch (error) {
      this.recordFailure(toError(error));
    }
    this.isRefreshingToken = false;
  }

  /** Returns the fields that a Hello and a Report share. */
  private describeProgress() {
    const nowMs = readClockMs();
    const idle = this.activeClockMs !== undefined && this.backlog.byteCount === 0 && nowMs - this.activeClockMs >= inputTimeoutMs;
    return { acked_offset: this.startOffset === undefined ? 0 : this.startOffset + this.backlog.ackedPosition, clock_ms: nowMs, idle };
  }

  /** Rules 1 and 2. Without a resume token, Hello only requests one. */
  private sendHello(connection: Connection): void {
    if (!this.resumeToken) return connection.sendFrame(FrameType.Hello, { accepts_redirect: !this.wasRedirected });
    this.attempt++;
    connection.sendFrame(FrameType.Hello, { resume_token: this.resumeToken, attempt: this.attempt, ...this.describeProgress() });
    this.sending = { connection, nextIndex: this.backlog.firstIndex, assembledPosition: this.backlog.ackedPosition, hasResumed: false, hasSentEnd: false };
    this.sendChunks();
  }

  private sendReport(): void {
    this.reportMs = performance.now();
    const progress = this.describeProgress();
    const report = { ...progress, backlog_bytes: this.backlog.byteCount, backlog_ms: this.backlog.getAgeMs(progress.clock_ms) };
    if (this.getSending()?.hasResumed) this.router.owner?.sendFrame(FrameType.Report, report);
    else this.router.owner?.sendFrame(FrameType.Heartbeat);
  }

  /** Rules 5 and 6. A session that has had a Resume sends early data. */
  private sendChunks(): void {
    const { backlog, startOffset } = this;
    const sending = this.getSending();
    if (!sending || startOffset === undefined) return;
    sending.nextIndex = Math.max(sending.nextIndex, backlog.firstIndex);
    for (let chunk = backlog.getChunk(sending.nextIndex); chunk; chunk = backlog.getChunk(sending.nextIndex)) {
      if (chunk.startPosition - sending.assembledPosition >= windowBytes || sending.nextIndex - backlog.firstIndex >= windowChunkCount) return;
      sending.connection.sendBytes(addressChunk(chunk.frame, startOffset + chunk.startPosition, this.attempt));
      sending.nextIndex++;
    }
    if (this.isEnding && sending.hasResumed && !sending.hasSentEnd) {
      sending.hasSentEnd = true;
      sending.connection.sendFrame(FrameType.End);
    }
  }

  private handleFrame(frame: NodeFrame): void {
    switch (frame.type) {
      case FrameType.Session:
        return this.handleSession(frame);
      case FrameType.Resume:
        return this.handleResume(frame);
      case FrameType.Receipt:
        if (this.getSending()?.hasResumed) this.applyAck(frame.committed_offset, frame.assembled_offset);
        return;
      case FrameType.Ended:
        return this.handleEnded(frame);
      case FrameType.Refuse:
        return this.handleRefuse(frame);
    }
  }

  /** Rule 3. */
  private handleSession(frame: NodeFrame): void {
    const isNewSession = !this.resumeToken;
    if (this.backlog.writtenPosition === 0) {
      // The second Hello would replace the stream's publisher.
      this.isAwaitingInput = true;
      this.lastError = undefined;
      return this.isEnding ? this.finish(0) : this.router.close();
    }
    if (isNewSession && frame.redirect_to) {
      this.wasRedirected = true;
      return this.router.redirect(frame.redirect_to);
    }
    this.resumeToken = frame.resume_token;
    if (isNewSession && this.router.owner) this.sendHello(this.router.owner);
  }

  /** Rules 3 and 4. */
  private handleResume({ resume_token, node, committed_offset }: NodeFrame): void {
    const sending = this.getSending();
    if (!sending) return;
    this.resumeToken = resume_token;
    this.node = node;
    this.startOffset ??= committed_offset;
    this.lastError = undefined;
    sending.hasResumed = true;
    this.sendReport(); // The node dates the chunks by it. The clock of the Hello has aged if the uplink has stalled.
    this.applyAck(committed_offset);
    this.options.onResume?.({ node, server: sending.connection.server, offset: committed_offset });
  }

  private applyAck(committedOffset: number, assembledOffset = committedOffset): void {
    const { backlog, startOffset = 0 } = this;
    const position = committedOffset - startOffset;
    if (position < backlog.ackedPosition || position > backlog.writtenPosition) {
      return this.stop(new BatonError("data_loss", `committed_offset=${committedOffset}, expected ${startOffset + backlog.ackedPosition} to ${startOffset + backlog.writtenPosition}`));
    }
    if (position > backlog.ackedPosition) {
      const nowMs = readClockMs();
      this.advisor.recordAck(nowMs, position - backlog.ackedPosition, backlog.getAgeMs(nowMs));
      backlog.releaseChunks(position);
      this.activeClockMs &&= nowMs;
      this.lastError = undefined;
      this.refusalCount = 0;
      this.router.recordProgress();
      this.wakeWaiters();
    }
    if (this.sending) this.sending.assembledPosition = Math.max(this.sending.assembledPosition, position, assembledOffset - startOffset);
    this.sendChunks();
  }

  private handleEnded({ end_offset }: NodeFrame): void {
    this.applyAck(end_offset);
    if (!this.isEnding || this.backlog.byteCount > 0) return this.stop(new BatonError("stream_ended", `the stream ended at offset ${end_offset}`));
    this.finish(end_offset);
  }

  private finish(endOffset: number): void {
    this.stop(new BatonError("closed", "the stream is ended"), endOffset);
  }

  private handleRefuse({ code, message, retryable, retry_after_ms, alternatives }: NodeFrame): void {
    const error = new BatonError(code, message);
    const isNewSession = this.startOffset === undefined;
    if (isNewSession && (code === "session_replaced" || code === "stream_ended")) {
      this.resumeToken = "";
      this.attempt = 0;
    } else if (!retryable && !(code === "token_expired" && typeof this.options.token !== "string")) {
      return this.stop(error);
    }
    this.refusalCount++;
    const isOverloaded = isNewSession && code === "overloaded" && this.refusalCount >= 2;
    this.recordFailure(error);
    const retryAfterMs = alternatives?.length && this.refusalCount < 2 ? 0 : retry_after_ms;
    this.router.leaveOwner(Math.max(retryAfterMs, isOverloaded ? Math.min(16_000, 1000 * 2 ** (this.refusalCount - 2)) : 0));
  }

  private recordFailure(error: Error): void {
    this.lastError = error;
    // The callback may call close, which must not interrupt a step of the router.
    queueMicrotask(() => this.options.onDisconnect?.(error));
  }

  /** After an end, done waits for the store, so that a page that is then closed leaves no acked bytes in it. */
  private stop(error: Error, endOffset?: number): void {
    if (this.stopError) return;
    this.stopError = error;
    clearInterval(this.timer);
    this.router.close();
    for (const flush of this.flushCallbacks) flush();
    const saving = this.store.close();
    if (endOffset === undefined) this.settle(error);
    else void saving.then(() => this.settle(endOffset));
    this.wakeWaiters();
  }

  private wakeWaiters(): void {
    for (const wake of this.waiters.splice(0)) wake();
  }
}

/** An error does not quote the server, because it may contain a token. */
function parseServers(servers: string[]): string[] {
  if (servers.length === 0) throw new TypeError("servers is empty");
  return servers.map((server, index) => {
    if (!/^https?:\/\/[^?#@]+$/.test(server) || !URL.canParse(server)) {
      throw new TypeError(`server ${index + 1} of ${servers.length} is not a URL of the form http(s)://HOST[:PORT], without credentials or a query`);
    }
    if (globalThis.location?.protocol === "https:" && server.startsWith("http:") && !/^(localhost|127\.0\.0\.1|\[::1\])$/.test(new URL(server).hostname)) {
      throw new TypeError(`server ${index + 1} of ${servers.length} has http://, which a browser refuses on an https:// page`);
    }
    return server.replace(/\/+$/, "");
  });
}
