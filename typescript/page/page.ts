// Goes live from a camera. The URL's fragment can fill the form: #servers=URL,URL&stream=NAME&token=TOKEN

import { listSavedBacklogs } from "../src/index.js";
import { MediaStreamPublisher, type MediaStreamPublisherStatus } from "../src/media_stream.js";
import { addOffer, hasUnsavedOffer } from "./offers.js";

const form = document.querySelector("form")!;
const fields = document.querySelector("fieldset")!;
const preview = document.querySelector("video")!;
const startButton = document.querySelector<HTMLButtonElement>("#start")!;
const endButton = document.querySelector<HTMLButtonElement>("#end")!;
const statusText = document.querySelector("#status")!;
const problemText = document.querySelector("#problem")!;

function showStatus(status: MediaStreamPublisherStatus): void {
  const state = endButton.disabled ? "Delivering the rest" : status.isConnected ? `Live on ${status.node}` : "Connecting, and still recording";
  statusText.textContent = `${state} · ${(status.videoBitsPerSecond / 1e6).toFixed(1)} Mbit/s · ${(status.backlogMs / 1000).toFixed(1)} s behind`;
  problemText.textContent = [
    status.isPaused && "The buffer is full, so the camera is paused.",
    status.pausedMs > 0 && `${Math.ceil(status.pausedMs / 1000)} s were not recorded.`,
    status.skippedFrameCount > 0 && `This device was too slow to encode ${status.skippedFrameCount} frames.`,
    status.skippedAudioMs > 0 && `This device was too slow to encode ${Math.ceil(status.skippedAudioMs / 1000)} s of sound.`,
    status.trackError?.message,
    status.lastError?.message,
  ]
    .filter(Boolean)
    .join(" ");
}

async function broadcast(camera: MediaStream, values: FormData): Promise<void> {
  const getValue = (name: string) => String(values.get(name)).trim();
  const live = await MediaStreamPublisher.start(camera, {
    servers: getValue("servers").split(/\s*,\s*/),
    stream: getValue("stream"),
    token: getValue("token"),
    maxBufferBytes: Number(getValue("buffer")) * 2 ** 20,
  });
  const timer = setInterval(() => showStatus(live.getStatus()), 250);
  endButton.disabled = false;
  endButton.onclick = () => {
    endButton.disabled = true;
    live.end().catch(() => {}); // done has the error.
  };
  try {
    await live.done;
  } catch (error) {
    if (error !== live.getStatus().trackError) throw error;
  } finally {
    clearInterval(timer);
    addOffer({ id: live.publisher.backlogId, data: new Blob(live.publisher.listUnackedPayloads()) });
  }
  const status = live.getStatus();
  showStatus(status);
  statusText.textContent = `Ended. All ${status.videoFrameCount} video frames and ${status.audioFrameCount} audio frames are stored.`;
}

// The browser's storage may be missing or full, so the page's memory may have the only copy.
onbeforeunload = (event) => {
  if (startButton.disabled || hasUnsavedOffer()) event.preventDefault();
};

listSavedBacklogs().then(
  (backlogs) => backlogs.forEach(addOffer),
  (error) => console.warn("Saved video cannot be read:", error),
);

form.onsubmit = async (event) => {
  event.preventDefault();
  const values = new FormData(form);
  let camera: MediaStream | undefined;
  startButton.disabled = fields.disabled = true;
  problemText.textContent = "";
  try {
    if (!isSecureContext) throw new Error("A browser allows the camera only on https:// and on localhost.");
    camera = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 1280, height: 720, facingMode: String(values.get("camera")) } });
    preview.srcObject = camera;
    await broadcast(camera, values);
  } catch (error) {
    statusText.textContent = "Not live";
    problemText.textContent = error instanceof Error ? error.message : String(error);
  } finally {
    for (const track of camera?.getTracks() ?? []) track.stop();
    startButton.disabled = fields.disabled = false;
    endButton.disabled = true;
  }
};

for (const [name, value] of new URLSearchParams(location.hash.slice(1))) {
  const field = form.elements.namedItem(name);
  if (field instanceof HTMLInputElement) field.value = value;
}
history.replaceState(null, "", location.pathname); // Keeps the token out of bookmarks and copied addresses.
