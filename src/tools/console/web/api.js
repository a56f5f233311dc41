// Talks to `harborline console`.

// Deciding on many flags waits for each one's region.
const TIMEOUT_MS = {
  GET: 15000,
  POST: 180000
};

// A refresh that takes this long is a trouble already. Less alarms an operator on a slow link.
const LATE_MS = 2500;

// The secret comes in the address's fragment, and is moved out of sight and out of the history. Once the
// server has taken it, it is kept for other tabs, so that a flag's address opens in any.
function takeSecret() {
  if (!/^#[0-9a-f]+$/.test(location.hash)) return;
  sessionStorage.setItem("secret", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}
takeSecret();
addEventListener("hashchange", takeSecret);

/** The page lacks the secret, or the cluster refuses the operator's key. */
export class Refused extends Error {}

// A body makes it a POST.
/** @param {string} path @param {object} query @param {object} [body] @returns {Promise<Response>} */
export async function request(path, query = {}, body = undefined) {
  const method = body === undefined ? "GET" : "POST";
  const untried = sessionStorage.getItem("secret");
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    method,
    headers: {Authorization: `Bearer ${untried ?? localStorage.getItem("secret")}`},
    signal: AbortSignal.timeout(TIMEOUT_MS[method]),
    body: JSON.stringify(body),
  }).catch(() => {
    throw new Error("the console's server does not answer");
  });
  if (untried && (response.ok || response.status === 401) && untried === sessionStorage.getItem("secret")) {
    if (response.ok) localStorage.setItem("secret", untried);
    sessionStorage.removeItem("secret");
  }
  if (response.ok) return response;
  const {error} = await response.json().catch(() => ({error: response.statusText}));
  throw[401, 403].includes(response.status) ? new Refused(error) : new Error(error);
}

/** @param {string} path @param {object} query */
export const get = async (path, query = {}) => (await request(path, query)).json();

// Runs the task for ever, never two at once. One that is late is reported, and goes on.
/** @param {number} gapMs @param {() => Promise<void>} task @param {(error: Error) => void} onError */
export async function repeat(gapMs, task, onError) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, gapMs));
    const alarm = setTimeout(() => onError(new Error("the console's server is slow to answer")), LATE_MS);
    await task().catch(onError);
    clearTimeout(alarm);
    await pause;
  }
}
