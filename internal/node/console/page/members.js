// The firms' names, from the node's register.

import { call } from "./node.js";

const names = new Map();

/** learnNames reads the members that have been admitted since it last did. A leaf has no register, and its pages then give numbers. */
export async function learnNames() {
  for (let skip = names.size; skip !== undefined; ) {
    const page = await call("ListMembers", "", { skip }).catch(() => ({}));
    for (const { member = "0", name } of page.members ?? []) names.set(member, name);
    skip = page.nextSkip || undefined;
  }
}

export const byNumber = (member) => `member ${member}`;

/** firm keeps the number, since two firms may have one name. */
export const firm = (member) => (names.get(String(member)) ? `${names.get(String(member))} (${member})` : byNumber(member));
