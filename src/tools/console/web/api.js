// Talks to `harborline console`.

const TIMEOUT_MS = 15000;

// The secret comes in the address's fragment, and is moved out of sight and out of the history.
function takeSecret() {
  if (!location.hash) return;
  sessionStorage.setItem("secret", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}
takeSecret();
addEventListener("hashchange", takeSecret);

// A body makes it a POST.
/** @param {string} path @param {object} query @param {string} [body] @returns {Promise<Response>} */
export async function request(path, query = {}, body = undefined) {
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    method: body === undefined ? "GET" : "POST",
    headers: {Authorization: `Bearer ${sessionStorage.getItem("secret")}`},
    signal: AbortSignal.timeout(TIMEOUT_MS),
    body,
  }).catch(() => {
    throw new Error("the console's server does not answer");
  });
  if (response.ok) return response;
  const {error} = await response.json().catch(() => ({error: response.statusText}));
  throw new Error(error);
}

/** @param {string} path @param {object} query */
export const get = async (path, query = {}) => (await request(path, query)).json();

// Runs the task for ever, never two at once.
/** @param {number} gapMs @param {() => Promise<void>} task @param {(error: Error) => void} onError */
export async function repeat(gapMs, task, onError) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, gapMs));
    await task().catch(onError);
    await pause;
  }
}
