# Bug 80: two liars withheld a trade's ending, and TypeScript drew relays by number

**Found by.** The review of the clients and the API.

**How it showed.** When both copies of an open trade were at liars, the desk had its ending 27 s after it settled. With 30% of stake split into 200 silent relays, 44 of 200 TypeScript desks had reached no sound relay after 11 s.

**Cause.** The Go client moved a copy only every 30 s. TypeScript shuffled the relays without regard to stake, and held at most six calls.

**Fix.** The Go client gives an open trade to one more relay each second, until relays with a third of stake follow it, or its whole pool does. TypeScript draws by stake, adds four relays at each wait up to sixteen, and follows an open trade at credible relays, or else at six.

The first fix sent at most 1,250 copies a second, lest they hold up new instructions. So of 30,000 trades opened at once, over half had no third copy after 10 s.
Now a copy goes to any relay that has under 256 instructions in hand, and is not late in answering. The pace is then whatever the relays and the desk's line can take.

**Cost.** An open trade is checked and followed by up to sixteen relays, where it was by two, and each of them sends its receipts. A desk's line must carry those.

**Test.** `TestAnOpenTradeSoonGoesToRelaysOfWhichOneMustBeHonest`, sdk/typescript/test/client.test.ts, `TestCopiesOfOpenTradesLeaveRoomForNewInstructions`, `TestManyOpenTradesSoonGoToRelaysOfWhichOneMustBeHonest`
