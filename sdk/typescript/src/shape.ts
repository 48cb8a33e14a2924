// The names and types that a JSON file may have, so that a person who reads it sees only what a verifier does.

import { check } from "./wire.js";

/** A Shape throws Invalid unless a value, as parseObject gives it, is of that shape. */
export type Shape = (value: any, path: string) => void;

export const text: Shape = (value, path) => check(typeof value === "string", `${path} is not text`);
export const flag: Shape = (value, path) => check(typeof value === "boolean", `${path} is neither true nor false`);
export const whole: Shape = (value, path) => check(typeof value === "bigint" && value >= 0n, `${path} is not a whole number`);
export const decimal: Shape = (value, path) => check(typeof value === "string" && /^(0|[1-9]\d*)$/.test(value), `${path} is not a whole number in quotes`);

export const optional = (shape: Shape): Shape => (value, path) => {
  if (value !== undefined) shape(value, path);
};

/** listOf takes null for an empty list. */
export const listOf = (item: Shape): Shape => (value, path) => {
  check(value === null || Array.isArray(value), `${path} is not a list`);
  value?.forEach((each: unknown, i: number) => item(each, `${path}[${i}]`));
};

export const objectOf = (shapes: Record<string, Shape>): Shape => (value, path) => {
  check(value instanceof Object && !Array.isArray(value), `${path} is not an object`);
  for (const name of Object.keys(value)) check(Object.hasOwn(shapes, name), `${path} has the unknown name ${JSON.stringify(name)}`);
  for (const [name, shape] of Object.entries(shapes)) shape(value[name], `${path}.${name}`);
};
