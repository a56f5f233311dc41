// The server never names an erased vehicle, but a tab remembers names: in its address and history, its
// storage, and all that it has drawn. So at each erasure it starts afresh.
import {get} from "./api.js";
import {addressOf, currentRoute} from "./routes.js";

const OUTLASTS_ERASURES = ["secret"];
let isForgetting = false;

/** Whether the page is about to reload, and must store nothing. */
export const isAboutToForget = () => isForgetting;

function startAfresh(erasures) {
  isForgetting = true;
  for (const key of Object.keys(sessionStorage)) {
    if (!OUTLASTS_ERASURES.includes(key)) sessionStorage.removeItem(key);
  }
  if (erasures !== null) sessionStorage.setItem("erasures", erasures);
  document.body.hidden = true;
  location.reload();
}

/** Call it with each overview. @param {{erasures: number}} overview */
export function forgetAtErasure({erasures}) {
  const known = sessionStorage.getItem("erasures");
  if (known === null) sessionStorage.setItem("erasures", erasures);
  else if (known !== String(erasures)) startAfresh(erasures);
}

/** Call it with each address. A bookmark or the Back button may bring an erased name. */
export async function leaveErasedAddress() {
  const address = location.hash;
  const {id, name, search} = currentRoute().query;
  const text = id ?? name ?? search;
  if (!text || !await get("erased", {text}).catch(() => false) || location.hash !== address) return;
  history.replaceState(null, "", addressOf("flags"));
  startAfresh(sessionStorage.getItem("erasures"));
}
