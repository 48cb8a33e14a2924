# How a debt waits for an obstacle to pass

A closing leg or a claim ended if it met a suspension, a frozen bond, a full quota or a full position (bugs 406 to 408). It must wait, but no credit tells it when to try again. Only the last option was built.

| Option | Against it |
|---|---|
| Settle regardless | A position can't overflow, and a frozen bond must not move |
| An index for each kind of obstacle | Four mechanisms, and a missed wake-up strands a debt |
| Rests that grow fourfold | After a day's suspension, a debt could wait days more |
| Try again every 2 s, and less often if over 8,000 wait | A little late, and a million debts are each tried only every four minutes |

The step is `failing`, which programs know already. A new outcome would have said why, but would have changed every client.
