# The manual contradicted itself

**Found by** an independent reader (a model) who listed the promises, with 21 contradictions.

| Subject | Resolution |
| --- | --- |
| `Invoke`'s retries, a store with a full disk, the rollback of an update, the cap | The product was fixed. |
| An update's version, a rollback's default, the start header's end, the deploy's `report` | The API description and the client's comments now follow the manual. |
| `--no-preseed`, the flags of `burst restore`, the dashboard's token, the memory error, what a handler may use, egress to a node's port | The text now says what the product does. |
| A 503 in the verifier's rules, nodes that exit | The rules say how each counts. |
| A flood of output, the default of `--slots` | Not contradictions: two mechanisms, and two flags. |
| The size of events in the 50 ms alert and in the verifier | Left: both are stricter than the promise. |
| The origin's third read | Left with the open faults of the origin's bound. |

No test reads the manual, apart from the one that runs its nginx configuration.
