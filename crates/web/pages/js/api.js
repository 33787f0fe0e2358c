// The live page's calls to its server. The token rides in the address's fragment, which no request or log carries.

/** A reply that says no, as against a server that is gone. */
export class Refused extends Error {}

/**
 * @param {string} path
 * @param {{body?: object, press?: Press, patienceMs?: number, signal?: AbortSignal}} options a body makes it a POST
 * @returns {Promise<any>}
 */
export async function call(path, { body, press, patienceMs = 10_000, signal } = {}) {
  const timeout = AbortSignal.timeout(patienceMs);
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      authorization: `Bearer ${location.hash.slice(1)}`,
      "content-type": "application/json",
      ...(press && { "larkspur-press": JSON.stringify(press) }),
    },
    body: JSON.stringify(body),
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  });
  // These come from a relay on the way or a failing server, and don't show that nothing was done.
  if (body && [500, 502, 504].includes(response.status)) throw new Error(response.statusText);
  if (!response.ok) throw new Refused(await response.text());
  return response.json();
}

/** @param {unknown} error */
export const describe = (error) => (error instanceof Refused ? error.message : "The cluster does not answer.");

/** @param {number} ms */
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
