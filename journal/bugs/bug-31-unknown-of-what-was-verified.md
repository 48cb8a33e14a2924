# Bug 31: the client said `unknown` and `no such member` of things that it had verified

**Found by.** The review of the clients and the API.

**How it showed.** Liars with a quarter of stake and one honest relay that was cut off made up a credible third, while the other relays' answers were a second late.

**Cause.** Those answers carried no height, so the client counted a node however far behind it was.

**Fix.** They carry `final_height`, and client/freshness.go counts none from below the highest block that the client has verified, by any call. If the client finds during a query that it was itself behind, it asks again. The same floor now applies to "that block is not final yet", and a relay that is behind doesn't count towards refusing a token. TypeScript does the same for rejections and open trades, by the highest block that its verifier has checked. The first fix judged a refused token only by how late the node's link was, so it still believed "member 5 is unknown" from a node that had just connected, or when the proof had come by a query. A refusal now counts only if the node had sent a block at the floor before it was asked. The second fix missed that for statements and authorisations.

**Cost.** `GetStatusResponse` and `GetAdmissionResponse` gain `final_height`. A node that is behind is asked four times, over about a second.

**Test.** `TestASettledRefIsNotUnknownOnTheWordOfARelayThatIsCutOff`, `TestAMemberIsNotDeniedOnTheWordOfARelayThatIsCutOff`, `TestAKeyIsNotRefusedOnTheWordOfANodeThatHasYetToHearOfIt`, `TestAReceiptFromAQueryOutdatesWhatIsOlder`, `TestAQueryIsRunAgainIfTheClientFindsMeanwhileThatItWasBehind`, `TestWhatHasNoProofSaysAtWhichHeightItWasTrue`
