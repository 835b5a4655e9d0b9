# The end-to-end tests took a 429 during a leader's transfer for an answer

`TestHTTPInterface` failed once in repeated runs on overloaded cores: a submit to an absent function got 429 where the test expects 404. The log showed a store that handed over its groups because its disk was slow.

The product was right. A gateway that gets no decision in 50 ms answers 503, or 429 if it drew the ID itself and knows that nothing was recorded. The harness repeated a request after the former only.
It now also repeats after a 429 that names a missing decision or store as its cause. Every other 429 still reaches the test, and a test that expects a 429 can no longer pass on one of these.
