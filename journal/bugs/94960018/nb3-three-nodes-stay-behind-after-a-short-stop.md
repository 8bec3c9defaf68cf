# NB3. Three of four nodes stop briefly, and one stays behind

Status: open. Found by the simulator's seed 2701300771, at 26df13c3.

**How it shows.** Of four nodes, the three in eu-west stop with their clocks for 76 ms. The simulator allows four seconds for the time to be right again. When those end, one node's `Latest` is still 5.2 ms below
a timestamp that is past. The run stops at that check, so it shows no wrong answer and rules none out.

**Cause.** It is not known, nor whether 94960018 has it. It resembles [an earlier short stop](../../stopped-clocks-by-margins.md#a-short-stop-that-one-of-two-nodes-did-not-notice).

**Test.** `TestThreeOfFourNodesCatchUpAfterAShortStop` replays the seed, and is expected to fail.
