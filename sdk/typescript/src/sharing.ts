// A call costs the client a connection and a handshake, which take longer than checking a receipt. So instructions that go
// to the same node at about the same time share one.

/** This keeps a request under a node's limit. */
const maxSharedLength = 256 << 10;

/** Send makes one call for some instructions, and gives an answer for each. */
export type Send<Answer> = (questions: Question[], signal: AbortSignal, identified: (key: string) => void) => Promise<Answer[]>;

/** A Question is about one instruction. It is told the key that the node proves, as soon as that is known. */
export interface Question {
  instruction: string;
  /** The height of its newest known step, or 0. */
  afterHeight: bigint;
  signal: AbortSignal;
  identified: (key: string) => void;
}

interface Rider<Answer> {
  question: Question;
  resolve: (answer: Answer) => void;
  reject: (error: unknown) => void;
  /** leave tells the call that carries it, if there is one, that its signal has aborted. */
  leave?: () => void;
}

const isWaiting = ({ question }: { question: Question }): boolean => !question.signal.aborted;

/** SharedCalls gathers the instructions that have the same destination. */
export class SharedCalls<Answer> {
  /** Has an entry for each destination that was called in the last gatherMs. */
  private readonly gathering = new Map<string, Rider<Answer>[]>();

  /** A destination gets the first instruction at once, and those that follow it within gatherMs together, up to maxShared in a call. */
  constructor(private readonly limits: { gatherMs: number; maxShared: number }) {}

  /** ask ends as soon as its signal aborts. The call goes on until all who share it have gone. */
  ask(destination: string, question: Question, send: Send<Answer>): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const rider: Rider<Answer> = { question, resolve, reject };
      question.signal.addEventListener("abort", () => {
        reject(question.signal.reason);
        rider.leave?.();
      });
      const gathered = this.gathering.get(destination);
      if (gathered) gathered.push(rider);
      else this.depart(destination, [rider], send);
    });
  }

  private depart(destination: string, gathered: Rider<Answer>[], send: Send<Answer>): void {
    const riders = gathered.filter(isWaiting);
    if (riders.length === 0) return void this.gathering.delete(destination);
    const next: Rider<Answer>[] = [];
    this.gathering.set(destination, next);
    setTimeout(() => this.depart(destination, next, send), this.limits.gatherMs);
    while (riders.length > 0) {
      let [count, length] = [0, 0];
      while (count < Math.min(riders.length, this.limits.maxShared) && length < maxSharedLength) length += riders[count++].question.instruction.length;
      void carry(riders.splice(0, count), send);
    }
  }
}

async function carry<Answer>(group: Rider<Answer>[], send: Send<Answer>): Promise<void> {
  const riders = group.filter(isWaiting);
  if (riders.length === 0) return;
  const call = new AbortController();
  let left = riders.length;
  for (const rider of riders) rider.leave = () => --left === 0 && call.abort(rider.question.signal.reason);
  try {
    const questions = riders.map(({ question }) => question);
    const answers = await send(questions, call.signal, (key) => questions.forEach(({ identified }) => identified(key)));
    riders.forEach(({ resolve }, i) => resolve(answers[i]));
  } catch (error) {
    const waiting = riders.filter(isWaiting);
    const again = riders.length > 1 && error instanceof Error ? regroup(waiting, error.message) : [];
    for (const { reject } of waiting) reject(error);
    for (const group of again) await carry(group, send); // in turn, or a liar could have a burst's handshakes all made at once
  }
}

/** regroup takes out those of a failed call's riders that may do better in smaller calls. */
function regroup<Rider>(riders: Rider[], failure: string): Rider[][] {
  // Each receipt has its own proof of finality, which can have megabytes.
  if (/answer is too long|hold too much memory/.test(failure)) return [riders.splice(riders.length >> 1), riders.splice(0)];
  // A node that is behind answers only if it has every receipt that is asked for. So one, by chance, tries again alone.
  return failure.startsWith("503 ") ? [riders.splice(Math.floor(Math.random() * riders.length), 1)] : [];
}
