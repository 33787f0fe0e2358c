// The console's login form, and who is logged in.

import { call, describe, session } from "larkspur/api.js";
import { button, byId, el, fill } from "larkspur/dom.js";

export function showLogin() {
  const form = /** @type {HTMLFormElement} */ (byId("login"));
  if (!form.hidden) return;
  form.hidden = false;
  form.querySelector("input")?.focus();
  form.onsubmit = async (event) => {
    event.preventDefault();
    const body = Object.fromEntries(new FormData(form));
    try {
      session.begin(String(body.name), await call("login", { body }));
      location.reload();
    } catch (error) {
      fill(byId("denial"), describe(error));
    }
  };
}

export function showUser() {
  const logOut = () => call("logout", { body: {} }).finally(() => session.end());
  if (session.name()) fill(byId("user"), el("span", session.name()), button("button", logOut, "Log out"));
}
