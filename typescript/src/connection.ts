import NodeWebSocket from "ws"; // A bundler for browsers replaces it with an empty stub.
import { BatonError } from "./error.js";
import { decodeFrame, encodeFrame, FrameType, type NodeFrame, subprotocol } from "./protocol.js";

export interface ConnectionHandler {
  handleOpen(connection: Connection): void;
  handleFrame(connection: Connection, frame: NodeFrame): void;
  handleClose(connection: Connection, error: Error): void;
}

const Socket = globalThis.WebSocket ?? (NodeWebSocket as unknown as typeof WebSocket);

/** One WebSocket to a node. Its handler gets no call after close. */
export class Connection {
  isOpen = false;
  /** The time since the dial, the upgrade or the last frame. The owner of the Connection advances it. */
  silenceMs = 0;
  private readonly socket: WebSocket;

  constructor(
    readonly server: string,
    stream: string,
    private token: string,
    handler: ConnectionHandler,
  ) {
    this.socket = new Socket(`${server.replace(/^http/, "ws")}/v1/streams/${stream}/publish?${new URLSearchParams({ token })}`, subprotocol);
    this.socket.binaryType = "arraybuffer";
    const fail = (reason: string) => {
      this.close();
      handler.handleClose(this, new BatonError("connection_lost", `${server} ${reason}`));
    };
    this.socket.onopen = () => {
      this.isOpen = true;
      this.silenceMs = 0;
      handler.handleOpen(this);
    };
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      let frame: NodeFrame;
      try {
        frame = decodeFrame(data);
      } catch {
        return fail("sent a malformed frame");
      }
      this.silenceMs = 0;
      handler.handleFrame(this, frame);
    };
    this.socket.onclose = this.socket.onerror = (event: Event) => {
      const detail = "message" in event && event.message ? ` (${event.message})` : ""; // A browser gives none.
      fail((this.isOpen ? "closed the connection" : "cannot be reached") + detail);
    };
  }

  sendBytes(frame: Uint8Array<ArrayBuffer>): void {
    if (this.isOpen) this.socket.send(frame);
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
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.onerror = () => {}; // ws throws an error that has no listener.
    // The closing handshake would wait for a silent node, and keep a Node.js process running.
    if ("terminate" in this.socket && typeof this.socket.terminate === "function") this.socket.terminate();
    else this.socket.close();
  }
}
