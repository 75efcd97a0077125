import NodeWebSocket from "ws"; // A bundler for browsers replaces it with an empty stub.
import { readRunningMs } from "./clock.js";
import { BatonError } from "./error.js";
import { decodeFrame, encodeFrame, FrameType, type NodeFrame, subprotocol } from "./protocol.js";

export interface ConnectionHandler {
  handleOpen(connection: Connection): void;
  handleFrame(connection: Connection, frame: NodeFrame): void;
  handleClose(connection: Connection, error: Error): void;
}

/** The WebSocket of Node.js 22 has no terminate, so ws is preferred. */
const isBrowser = !NodeWebSocket.prototype?.terminate;
const Socket = isBrowser ? WebSocket : (NodeWebSocket as unknown as typeof WebSocket);

/**
 * A browser delays each WebSocket after a failed one, Firefox by up to 60 s. So once a dial has failed, the next waits
 * for an HTTP probe. That applies only to a server that has answered one, since a page's policy may forbid them.
 */
const probedServers = new Set<string>();
const failedServers = new Set<string>();

async function probeServer(server: string, signal?: AbortSignal): Promise<void> {
  await fetch(`${server}/healthz`, { mode: "no-cors", cache: "no-store", credentials: "omit", signal });
  probedServers.add(server);
}

/** One WebSocket to a node. Its handler gets no call after close. */
export class Connection {
  isOpen = false;
  private activeMs = readRunningMs();
  private socket?: WebSocket;
  private readonly probing = new AbortController();

  constructor(
    readonly server: string,
    stream: string,
    private token: string,
    private readonly handler: ConnectionHandler,
  ) {
    const url = `${server.replace(/^http/, "ws")}/v1/streams/${stream}/publish?${new URLSearchParams({ token })}`;
    const { signal } = this.probing;
    const probe = probedServers.has(server) && failedServers.has(server) ? probeServer(server, signal) : Promise.resolve();
    failedServers.add(server);
    probe.then(() => signal.aborted || this.openSocket(url)).catch(() => signal.aborted || this.fail("cannot be reached"));
  }

  /** The time since the dial, the upgrade, the last frame or resetSilence. */
  get silenceMs(): number {
    return readRunningMs() - this.activeMs;
  }

  resetSilence(): void {
    this.activeMs = readRunningMs();
  }

  private fail(reason: string): void {
    this.close();
    this.handler.handleClose(this, new BatonError("connection_lost", `${this.server} ${reason}`));
  }

  private openSocket(url: string): void {
    const { server, handler } = this;
    this.socket = new Socket(url, subprotocol);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => {
      this.isOpen = true;
      this.resetSilence();
      failedServers.delete(server);
      if (isBrowser && !probedServers.has(server)) probeServer(server).catch(() => {}); // Then no dial waits for a probe.
      handler.handleOpen(this);
    };
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      let frame: NodeFrame;
      try {
        frame = decodeFrame(data);
      } catch {
        return this.fail("sent a malformed frame");
      }
      this.resetSilence();
      handler.handleFrame(this, frame);
    };
    this.socket.onclose = this.socket.onerror = (event: Event) => {
      const detail = "message" in event && event.message ? ` (${event.message})` : ""; // A browser gives none.
      this.fail((this.isOpen ? "closed the connection" : "cannot be reached") + detail);
    };
  }

  sendBytes(frame: Uint8Array<ArrayBuffer>): void {
    if (this.isOpen) this.socket?.send(frame);
  }

  sendFrame(type: FrameType, body?: object): void {
    this.sendBytes(encodeFrame(type, body));
  }

  /** Sends token, unless the node has it. */
  authorize(token: string): void {
    if (!this.isOpen || token === this.token) return;
    this.token = token;
    this.sendFrame(FrameType.Authorize, { token });
  }

  close(): void {
    this.isOpen = false;
    this.probing.abort();
    if (!this.socket) return;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.onerror = () => {}; // ws throws an error that has no listener.
    // The closing handshake would wait for a silent node, and keep a Node.js process running.
    if ("terminate" in this.socket && typeof this.socket.terminate === "function") this.socket.terminate();
    else this.socket.close();
  }
}
