import { on, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { decodeFrame, encodeChunk, encodeHello, FrameType } from "./frames.js";
const heartbeatIntervalMs = 2000;
const silenceTimeoutMs = 2000;
const backoffStepMs = 100;
const maxBackoffMs = 2000;
/** About 45 s at 6 Mbps. At this limit the input is paused. */
const maxUnackedBytes = 32 << 20;
/** A positive, monotonic clock. With it, a chunk that waits for a connection keeps the time at which it was read. */
function readClockMs() {
    return Math.floor(performance.now()) + 1;
}
/** Publishes input as one session. Rule numbers refer to "Resuming" in docs/protocol.md. */
export class Publisher {
    input;
    resumeToken = "";
    attempt = 0;
    /** Undefined until the first Resume, which gives the offset of the first chunk. */
    ackedOffset;
    /** The contiguous chunks from ackedOffset on. */
    unackedChunks = [];
    unackedBytes = 0;
    /** The current connection, once it has had Resume. Every unacked chunk has been sent on it. */
    resumedSocket;
    /** Each buffer of input becomes one chunk, so it must not exceed 4 MiB. */
    constructor(input) {
        this.input = input;
        input.on("data", (payload) => this.appendChunk(payload));
        input.on("end", () => this.resumedSocket?.send(Buffer.of(FrameType.End)));
    }
    /** Tries urls in turn until the stream has ended, and returns its end offset. */
    async publish(urls) {
        for (let connectionIndex = 0, failureCount = 0;; connectionIndex++) {
            const url = urls[connectionIndex % urls.length];
            const previousOffset = this.ackedOffset;
            const lastFrame = await this.runConnection(new WebSocket(url, "baton.v1")).catch((error) => {
                console.error(`${url.host}: ${error.message}`);
            });
            if (lastFrame?.type === FrameType.Ended)
                return lastFrame.end_offset;
            if (lastFrame?.type === FrameType.Refuse)
                this.handleRefuse(lastFrame);
            // Back off only after every server has failed without progress.
            failureCount = this.ackedOffset === previousOffset ? failureCount + 1 : 0;
            await sleep(Math.random() * Math.min(maxBackoffMs, backoffStepMs * Math.floor(failureCount / urls.length)));
        }
    }
    /** Returns the node's last frame, Ended or Refuse. Throws if the connection is lost first. */
    async runConnection(socket) {
        const messages = on(socket, "message", { close: ["close"] });
        const silenceTimer = setTimeout(() => socket.terminate(), silenceTimeoutMs);
        let heartbeatTimer;
        try {
            await once(socket, "open");
            this.sendHello(socket);
            heartbeatTimer = setInterval(() => socket.send(Buffer.of(FrameType.Heartbeat)), heartbeatIntervalMs);
            for await (const [data] of messages) {
                silenceTimer.refresh();
                const frame = decodeFrame(data);
                switch (frame.type) {
                    case FrameType.Session:
                        this.handleSession(socket, frame);
                        break;
                    case FrameType.Resume:
                        this.handleResume(socket, frame);
                        break;
                    case FrameType.Ack:
                        this.discardAckedChunks(frame.committed_offset);
                        break;
                    case FrameType.Ended:
                    case FrameType.Refuse:
                        return frame;
                }
            }
            throw new Error("connection lost");
        }
        finally {
            this.resumedSocket = undefined;
            clearTimeout(silenceTimer);
            clearInterval(heartbeatTimer);
            socket.terminate();
        }
    }
    /** Rules 1 and 2. Without a resume token, Hello only requests one. */
    sendHello(socket) {
        const hello = this.resumeToken ? { resume_token: this.resumeToken, attempt: ++this.attempt, acked_offset: this.ackedOffset } : {};
        socket.send(encodeHello({ ...hello, clock_ms: readClockMs() }));
    }
    /** Rule 3. */
    handleSession(socket, frame) {
        const isNewSession = !this.resumeToken;
        this.resumeToken = frame.resume_token;
        if (isNewSession)
            this.sendHello(socket);
    }
    /** Rules 3 to 6. */
    handleResume(socket, frame) {
        console.error(`publishing to ${frame.node} from offset ${frame.committed_offset}`);
        this.resumeToken = frame.resume_token;
        this.discardAckedChunks(frame.committed_offset);
        let offset = frame.committed_offset;
        for (const chunk of this.unackedChunks) {
            socket.send(encodeChunk(offset, this.attempt, chunk));
            offset += chunk.payload.length;
        }
        if (this.input.readableEnded)
            socket.send(Buffer.of(FrameType.End));
        this.resumedSocket = socket;
    }
    /** Throws unless the publisher may reconnect. */
    handleRefuse({ code, message, retryable }) {
        if (this.ackedOffset === undefined && (code === "session_replaced" || code === "stream_ended")) {
            this.resumeToken = "";
            this.attempt = 0;
        }
        else if (!retryable) {
            throw new Error(`${code}: ${message}`);
        }
        console.error(`retrying after ${code}: ${message}`);
    }
    appendChunk(payload) {
        const chunk = { payload, writeClockMs: readClockMs() };
        this.resumedSocket?.send(encodeChunk(this.ackedOffset + this.unackedBytes, this.attempt, chunk));
        this.unackedChunks.push(chunk);
        this.unackedBytes += payload.length;
        if (this.unackedBytes >= maxUnackedBytes)
            this.input.pause();
    }
    discardAckedChunks(committedOffset) {
        this.ackedOffset ??= committedOffset;
        while (this.ackedOffset < committedOffset) {
            const { length } = this.unackedChunks.shift().payload;
            this.ackedOffset += length;
            this.unackedBytes -= length;
        }
        if (this.unackedBytes < maxUnackedBytes)
            this.input.resume();
    }
}
