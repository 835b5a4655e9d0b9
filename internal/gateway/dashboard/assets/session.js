// Keeps the token for this tab, and makes requests with it.

const tokenKey = "burst-token";
const linkPrefix = "#token=";
const requestTimeoutMs = 5000;

// The message of a TokenError or a GatewayError is written for the user.
export class TokenError extends Error {}
export class GatewayError extends Error {}

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const removeToken = () => sessionStorage.removeItem(tokenKey);
export const hasTokenLink = () => location.hash.startsWith(linkPrefix);

// saveToken refuses text that a header cannot carry.
export function saveToken(text) {
  if (!/^[ -~]+$/.test(text.trim())) {
    throw new TokenError("A token consists of one or more printable ASCII characters.");
  }
  sessionStorage.setItem(tokenKey, text.trim());
}

// saveLinkToken moves the token out of the address's fragment, which the browser sends to no server.
export function saveLinkToken() {
  const encoded = location.hash.slice(linkPrefix.length);
  history.replaceState(null, "", location.pathname);
  try {
    saveToken(decodeURIComponent(encoded));
  } catch {
    throw new TokenError("The token in this link is malformed. Enter it here, or percent-encode it in the link.");
  }
}

// fetchText returns the body of a successful response to a path below /v1/.
export async function fetchText(path) {
  let response, text;
  try {
    response = await fetch(`../v1/${path}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` },
      signal: AbortSignal.timeout(requestTimeoutMs),
    });
    text = await response.text();
  } catch (error) {
    throw new GatewayError(error.name === "TimeoutError" ? `This gateway did not answer within ${requestTimeoutMs / 1000} s.` : "This gateway cannot be reached.");
  }
  if (response.status === 401 || response.status === 403) {
    throw new TokenError("That is not an administrator's token of this cluster.");
  }
  if (!response.ok) {
    const body = parseJSON(text);
    throw new GatewayError(body?.detail ? `This gateway cannot report: ${body.detail}.` : `This gateway, or a proxy before it, answered with status ${response.status}.`);
  }
  return text;
}

export async function fetchOverview(parameters) {
  const body = parseJSON(await fetchText(`overview?${new URLSearchParams(parameters)}`));
  if (!body?.status?.state) {
    throw new GatewayError("The answer is not in this page's format. If burst was upgraded, reload the page.");
  }
  return body;
}

function parseJSON(text) {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}
