# Rewriting the user's manual

## Problem

A design review and an operator's trial of 0.3.1 found that few sentences of the manual could be acted on. Each fix had added a clause, and the clauses had then been compressed with "it", "that" and "one".
The 19 user pages, without performance and known issues, had 46,927 words by `wc -w`. One page would mix a set-up, a specification, a table of keys and a list of tests.

## Decision

Shorten by moving rules to the reader who needs them, and never by dropping words.

| kind of text | new place |
|---|---|
| keys, options, metrics and API routes | `docs/reference/`, generated from the source |
| rules of lookups, resets, epochs and UDP records | the protocol page |
| the test of each promise and limit | the testing page |
| tuning constants | their doc comments only |

Each remaining page gives the behaviour, an example and then the limits. The executed `sh` blocks of the operations, PostgreSQL and cloud pages are unchanged, so only their prose was at risk.

## Result

28 pages have about 21,800 words, of which 17,700 are prose outside code blocks. The aim was 19,000 in all. The 17 guides have 14,400 words against a budget of 10,000, and the operations page alone has 880 words of commands.
The guarantees page kept every promise, assumption and accepted limit, and so takes half of the concepts' 5,000 words.

The rarest corner cases of the TUN agent and of `serve` are now only in the source and its tests.
No newcomer had followed the new pages when this was written.
