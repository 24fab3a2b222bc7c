// The button that cancels or resumes something, for those who may press it.

import { h } from "./dom.js";

export const controls = (owned, viewer) => (label, request, question) => {
  // The second click of a double click would land on the button that has taken this one's place.
  const onclick = ({ detail }) => detail < 2 && (!question || confirm(question)) && viewer.act(request());
  return [owned.user, "operator"].includes(viewer.user) && h("button", { id: "control", onclick }, label);
};
