// Offers each undelivered backlog as a file, until the user discards it.

import { deleteSavedBacklog, type SavedBacklog } from "../src/index.js";

interface Offer {
  id: string;
  url: string;
  byteCount: number;
  isSaved: boolean;
}

const list = document.querySelector("#offers")!;
/** Shows the newest offer. Copies of it show the others. */
const firstRow = list.querySelector("p")!;
let offers: Offer[] = [];

export function addOffer({ id, data }: SavedBacklog): void {
  if (data.size === 0 || offers.some((offer) => offer.id === id)) return;
  offers.unshift({ id, url: URL.createObjectURL(new Blob([data], { type: "video/mp2t" })), byteCount: data.size, isSaved: false });
  showOffers();
}

export function hasUnsavedOffer(): boolean {
  return offers.some((offer) => !offer.isSaved);
}

async function discardOffer(discarded: Offer): Promise<void> {
  if (!discarded.isSaved && !confirm("This video was neither delivered nor saved. Discard it?")) return;
  await deleteSavedBacklog(discarded.id).catch(console.warn); // The next load offers it again.
  URL.revokeObjectURL(discarded.url);
  offers = offers.filter((offer) => offer !== discarded);
  showOffers();
}

function showOffers(): void {
  firstRow.hidden = firstRow.querySelector("a")!.hidden = offers.length === 0;
  list.replaceChildren(firstRow);
  for (const [index, offer] of offers.entries()) {
    const row = index === 0 ? firstRow : list.appendChild(firstRow.cloneNode(true) as HTMLElement);
    const link = row.querySelector("a")!;
    if (index > 0) link.removeAttribute("id");
    Object.assign(link, { href: offer.url, download: `${offer.id}-undelivered.ts`, onclick: () => void (offer.isSaved = true) });
    row.querySelector("small")!.textContent = `${offer.id}, ${(offer.byteCount / 1e6).toFixed(1)} MB`;
    row.querySelector("button")!.onclick = () => void discardOffer(offer);
  }
}
