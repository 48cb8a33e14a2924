// Which nodes a client asks about its open trades. They all go to the same ones, so that they can share calls.
//
// Faulty relays have little stake, but may be most of the relays. So a client that took all relays in turn would often be asking only
// faulty ones, the more so as a silent one keeps a call for longest. It therefore stays with the first of its draw by stake, for as long as they answer.
// Those might yet all be withholding an ending, so one more call goes to each of the others in turn, which also finds those that have recovered.

const maxSteady = 5;

/** putLast moves a node to the end of a line, if it is in it. */
export function putLast(line: string[], node: string): void {
  if (line.includes(node)) line.push(...line.splice(line.indexOf(node), 1));
}

/** Followers chooses among the nodes, by how their calls about open trades have ended. */
export class Followers {
  /** The nodes to keep asking: the first of the draw, with those whose last call failed only if there are too few others. */
  steady: string[] = [];
  /** All the nodes, from the one whose last call ended longest ago. */
  inTurn: string[] = [];
  private drawn: string[] = [];
  private readonly failing = new Set<string>();

  /** lineUp takes the nodes in order of preference. */
  lineUp(nodes: string[]): void {
    this.drawn = [...new Set(nodes)];
    this.inTurn = [...this.drawn];
    this.choose();
  }

  answered(node: string): void {
    putLast(this.inTurn, node);
    if (this.failing.delete(node)) this.choose();
  }

  failed(node: string): void {
    putLast(this.inTurn, node);
    this.failing.add(node);
    this.choose();
  }

  private choose(): void {
    const fails = (node: string) => this.failing.has(node);
    this.steady = [...this.drawn.filter((node) => !fails(node)), ...this.drawn.filter(fails)].slice(0, maxSteady);
  }
}
