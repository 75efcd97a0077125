/** code is one of docs/protocol.md, or one of this package's own: buffer_full, closed and connection_lost. */
export class BatonError extends Error {
  override readonly name = "BatonError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}
