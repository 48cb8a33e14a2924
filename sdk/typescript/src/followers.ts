// Which nodes a client asks about its open trades. They all go to the same ones, so that they can share calls.
//
// Faulty relays have little stake, but may be most of the relays. So a client that took all relays in turn would often be asking only
// faulty ones, the more so as a silent one keeps a call for longest. It therefore stays with the first of its draw by stake.
// One that fails gets a stand-in, but is still asked: faulty relays need never fail, so those that are left are no draw by stake.
// They might yet all be withholding an ending, so one more call goes to each of the others in turn.

const favourites = 5;

/** putLast moves a node to the end of a line, if it is in it. */
export function putLast(line: string[], node: string): void {
  if (line.includes(node)) line.push(...line.splice(line.indexOf(node), 1));
}

/** Followers chooses among the nodes, by how their calls about open trades have ended. */
export class Followers {
  /** The nodes to keep asking: the first of the draw that answer, and then those of its very first whose last call failed. */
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
    const answering = this.drawn.filter((node) => !this.failing.has(node));
    this.steady = [...new Set([...answering.slice(0, favourites), ...this.drawn.slice(0, favourites)])];
  }
}
