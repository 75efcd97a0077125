// Writes one program of MPEG-TS, with the PIDs and the clock of internal/media/flv.

export type VideoCodec = "h264" | "h265";

const packetBytes = 188;
const bodyBytes = 184;
const [patPid, pmtPid, videoPid, audioPid] = [0, 0x1000, 0x100, 0x101];
const aacStreamType = 0x0f;
/** The lead of decode times over the program clock, 700 ms. It covers the skew between tracks. */
const decodeDelayTicks = 63_000;
const tickModulus = 2 ** 33;

/** The types of NAL units are those of Table 7-1 in each standard. */
const videoFormats = {
  h264: { streamType: 0x1b, delimiter: [0, 0, 0, 1, 0x09, 0xf0], getType: (header: number) => header & 0x1f, delimiterType: 9, spsType: 7, maxSliceType: 5, idrTypes: [5] },
  h265: { streamType: 0x24, delimiter: [0, 0, 0, 1, 0x46, 0x01, 0x50], getType: (header: number) => header >> 1, delimiterType: 35, spsType: 33, maxSliceType: 31, idrTypes: [19, 20] },
};

/** Reads the NAL units of an access unit in Annex B, up to its first slice. */
export function scanPicture(codec: VideoCodec, data: Uint8Array): { isIdr: boolean; sequenceParameters: string } {
  const format = videoFormats[codec];
  const findUnit = (start: number) => {
    let index = data.indexOf(1, start + 2);
    while (index >= 0 && (data[index - 1] !== 0 || data[index - 2] !== 0)) index = data.indexOf(1, index + 1);
    return index < 0 ? data.length : index + 1;
  };
  let sequenceParameters = "";
  for (let start = findUnit(0); start < data.length; start = findUnit(start)) {
    const type = format.getType(data[start]!);
    if (type <= format.maxSliceType) return { isIdr: format.idrTypes.includes(type), sequenceParameters };
    if (type === format.spsType) sequenceParameters = data.subarray(start, findUnit(start)).join().replace(/(,0)+,1$/, "");
  }
  return { isIdr: false, sequenceParameters };
}

/** Returns the first byte of the first NAL unit, or undefined if data is not in Annex B. */
export function findFirstUnitHeader(data: Uint8Array): number | undefined {
  const index = data.findIndex((byte) => byte !== 0);
  return index >= 2 && data[index] === 1 ? data[index + 1] : undefined;
}

export class Muxer {
  /** The number of packets with a payload of each PID. */
  private readonly packetCounts = new Map<number, number>();
  private videoCodec?: VideoCodec;
  private hasAudio = false;
  private tableVersion = -1;
  private haveTablesChanged = false;

  get hasVideo(): boolean {
    return this.videoCodec !== undefined;
  }

  private get clockPid(): number {
    return this.videoCodec ? videoPid : audioPid;
  }

  /** Adds a track to the tables. Players wait for every listed track, so it must have a frame. */
  listTrack(codec: VideoCodec | "aac"): void {
    if (codec === "aac" ? this.hasAudio : this.videoCodec) return;
    if (codec === "aac") this.hasAudio = true;
    else this.videoCodec = codec;
    this.haveTablesChanged = true;
  }

  /** data is one access unit in Annex B. The tables precede a keyframe. */
  encodeVideo(data: Uint8Array, presentationMicroseconds: number, decodeMicroseconds: number, isKeyframe: boolean): Uint8Array {
    const format = videoFormats[this.videoCodec!];
    const times = [...encodeTimestamp(3, presentationMicroseconds), ...encodeTimestamp(1, decodeMicroseconds)];
    const delimiter = format.getType(findFirstUnitHeader(data)!) === format.delimiterType ? [] : format.delimiter;
    return this.encodeUnit(videoPid, [0, 0, 1, 0xe0, 0, 0, 0x80, 0xc0, times.length, ...times, ...delimiter], data, decodeMicroseconds, isKeyframe);
  }

  /** data is AAC with an ADTS header. The tables precede a frame with isRandomAccess. */
  encodeAudio(data: Uint8Array, microseconds: number, isRandomAccess: boolean): Uint8Array {
    const header = [0x80, 0x80, 5, ...encodeTimestamp(2, microseconds)];
    return this.encodeUnit(audioPid, [0, 0, 1, 0xc0, ...encodeUint16(header.length + data.length), ...header], data, microseconds, isRandomAccess);
  }

  private encodeUnit(pid: number, header: number[], data: Uint8Array, decodeMicroseconds: number, isRandomAccess: boolean): Uint8Array {
    const hasClock = pid === this.clockPid;
    const flags = (isRandomAccess ? 0x40 : 0) | (hasClock ? 0x10 : 0);
    const tables = isRandomAccess || this.haveTablesChanged ? this.encodeTables() : [];
    return concatenate([...tables, this.packetize(pid, concatenate([header, data]), [flags, ...(hasClock ? encodeClockReference(decodeMicroseconds) : [])])]);
  }

  private encodeTables(): Uint8Array[] {
    if (this.haveTablesChanged) this.tableVersion++;
    this.haveTablesChanged = false;
    const encodeEntry = (streamType: number, pid: number) => [streamType, ...encodeUint16(0xe000 | pid), 0xf0, 0];
    const videoEntry = this.videoCodec ? encodeEntry(videoFormats[this.videoCodec].streamType, videoPid) : [];
    const audioEntry = this.hasAudio ? encodeEntry(aacStreamType, audioPid) : [];
    return [
      this.packetize(patPid, encodeSection(0, 0, [0, 1, ...encodeUint16(0xe000 | pmtPid)]), [0]),
      this.packetize(pmtPid, encodeSection(2, this.tableVersion, [...encodeUint16(0xe000 | this.clockPid), 0xf0, 0, ...videoEntry, ...audioEntry]), [0]),
    ];
  }

  /** firstField is the adaptation field of the first packet, without its length. */
  private packetize(pid: number, payload: Uint8Array, firstField: number[]): Uint8Array {
    let packetCount = this.packetCounts.get(pid) ?? 0;
    // The stream may have earlier packets, so the first of each PID has discontinuity_indicator.
    if (packetCount === 0) firstField[0]! |= 0x80;
    const firstFieldBytes = firstField[0] === 0 ? 0 : 1 + firstField.length;
    // After one more byte of header, the stuffing of the last packet shows that the picture is whole.
    if (pid === videoPid && (firstFieldBytes + payload.length) % bodyBytes === 0) payload = extendPesHeader(payload);
    const packets = new Uint8Array(Math.ceil((firstFieldBytes + payload.length) / bodyBytes) * packetBytes).fill(0xff);
    for (let start = 0, payloadIndex = 0; start < packets.length; start += packetBytes, packetCount++) {
      const isFirst = start === 0;
      const part = payload.subarray(payloadIndex, payloadIndex + bodyBytes - (isFirst ? firstFieldBytes : 0));
      const fieldBytes = bodyBytes - part.length;
      packets.set([0x47, ...encodeUint16((isFirst ? 0x4000 : 0) | pid), (fieldBytes > 0 ? 0x30 : 0x10) | (packetCount & 0x0f)], start);
      if (fieldBytes > 0) packets.set([fieldBytes - 1, ...(isFirst ? firstField : [0])].slice(0, fieldBytes), start + 4);
      packets.set(part, start + packetBytes - part.length);
      payloadIndex += part.length;
    }
    this.packetCounts.set(pid, packetCount);
    return packets;
  }
}

function extendPesHeader(pes: Uint8Array): Uint8Array {
  const lengthIndex = 8;
  const headerEnd = lengthIndex + 1 + pes[lengthIndex]!;
  const extended = concatenate([pes.subarray(0, headerEnd), [0xff], pes.subarray(headerEnd)]);
  extended[lengthIndex]!++;
  return extended;
}

function concatenate(parts: ArrayLike<number>[]): Uint8Array {
  const result = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let index = 0;
  for (const part of parts) {
    result.set(part, index);
    index += part.length;
  }
  return result;
}

function encodeUint16(value: number): number[] {
  return [(value >> 8) & 0xff, value & 0xff];
}

/** Returns the pointer field and a section whose table ID extension is 1. */
function encodeSection(tableId: number, version: number, body: number[]): Uint8Array {
  const section = [tableId, ...encodeUint16(0xb000 | (5 + body.length + 4)), 0, 1, 0xc1 | (version << 1), 0, 0, ...body];
  let crc = -1;
  for (const byte of section) {
    crc ^= byte << 24;
    for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc < 0 ? 0x04c11db7 : 0);
  }
  return Uint8Array.of(0, ...section, ...encodeUint16(crc >> 16), ...encodeUint16(crc));
}

/** Ticks have 33 bits, so they do not fit the operands of a shift. */
function convertToTicks(microseconds: number, delayTicks: number): number {
  return (((Math.round(microseconds * 0.09) + delayTicks) % tickModulus) + tickModulus) % tickModulus;
}

function encodeTimestamp(prefix: number, microseconds: number): number[] {
  const ticks = convertToTicks(microseconds, decodeDelayTicks);
  const encodeField = (value: number) => encodeUint16(((value % 0x8000) << 1) | 1);
  return [(prefix << 4) | (Math.floor(ticks / 2 ** 30) << 1) | 1, ...encodeField(Math.floor(ticks / 0x8000)), ...encodeField(ticks)];
}

function encodeClockReference(microseconds: number): number[] {
  const ticks = convertToTicks(microseconds, 0);
  const half = Math.floor(ticks / 2);
  return [...encodeUint16(half >>> 16), ...encodeUint16(half), ((ticks % 2) << 7) | 0x7e, 0];
}
