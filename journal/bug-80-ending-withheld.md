# Bug 80: two liars withheld a trade's ending, and TypeScript drew relays by number

**Known issue.** If one Go client opens thousands of trades at once, or over about a hundred a second, lying relays can withhold the endings of some for over 10 s. Use only a node of your own, or read the endings with `Outcomes`.

**How it showed.** When both copies of an open trade were at liars, the desk had its ending 27 s after it settled. With 30% of stake split into 200 silent relays, 44 of 200 TypeScript desks had reached no sound relay after 11 s.

**Cause.** The Go client moved a copy only every 30 s. TypeScript shuffled the relays without regard to stake, and held at most six calls.

**Fix.** The Go client gives an open trade to one more relay each second, until relays with a third of stake follow it, or its whole pool does. TypeScript draws by stake, adds four relays at each wait up to sixteen, and follows an open trade at credible relays, or else at six.

What remains is the pace. Each copy is checked by its relay and answered with a receipt, so the Go client sends at most about 1,250 a second, lest they hold up new instructions. Of 30,000 trades opened at once, over half have had no third copy after 10 s. The next thing to try is to follow the member's history, whose cost doesn't grow with the open trades, but which needs a key that `Submit` may not have.

**Cost.** An open trade is checked and followed by up to sixteen relays, where it was by two.

**Test.** `TestAnOpenTradeSoonGoesToRelaysOfWhichOneMustBeHonest`, sdk/typescript/test/client.test.ts; and for what remains, `TestManyOpenTradesSoonGoToRelaysOfWhichOneMustBeHonest`
