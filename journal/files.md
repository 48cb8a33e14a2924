# One reader for every CSV file (bugs 254, 255)

**The problem.** There were three readers. They refused what Excel saves, and misread what it shouldn't have: `250.000` paid 250.00, a file that was cut short paid 125.00 for 1,250,000.00, a repeated holding was added up, and Windows-1252 was garbled into the chain id.

**The rule.** A form with one reading is read. A form with two is refused, with its line and the cause.

| Form | Choice | Why |
|---|---|---|
| Semicolons, tabs, any case, empty rows, a byte order mark, any line end | Read | No column's name has a separator, so the header's first one decides. |
| `1,497.50`, `1.497,50`, `1 250 000` | Read | One reading each. |
| `25,000`; `250.000` between semicolons | Refused | Thousands or decimals. |
| `1.25000E+05` | Read | It spells every digit. `1.25E+05` is refused, since 125,499 is saved so too. |
| `03.06.2027`, `3 Jun 2027` | Read | `03/06/2027` is refused, and so is `14/06/2027`, or a file would work on some days of the month. |
| An unknown column | Refused, unless it is called remarks, notes or the like | A misspelt `hold` would let the trade settle. |
| A last figure without a line end | Refused | Unless it is a date, an ISIN or a key, which fail their own checks when cut. Addresses and the bench's files are exempt, since programs write those. |
| Accounts `MAIN` and `main` | Two accounts | The ledger compares bytes. |

Of 76 variants of a file for `submit`, 20 gave the expected result before, and 44 after the first version of this reader.
Of 241 variants of four other files, for `submit` and `genesis`, the last version misreads none. It refuses one ordinary form, on purpose: the last figure without a line end.

**What we had wrong.** Allowing a last separator on a row looked harmless. But an unquoted `1,497.50` before an empty last column also makes one empty field too many, and would have paid 1.00 with the client `497.50`.
The old reader caught that by counting fields. So a number is refused if its line is longer than the header and the next field could be its rest.
