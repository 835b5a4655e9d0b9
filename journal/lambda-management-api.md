# Lambda's management API

## Problem

Teams describe their functions in Terraform or in scripts of the AWS CLI, and both were refused. These clients send no change ID, sign a body that contains the
whole zip file, and expect every setting that they sent to come back unchanged, or the next plan shows a difference.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| Retries and order | A new change ID for each try: a delayed try of "delete the concurrency" would undo a later emergency stop. Only `RevisionId`: most operations have none, and the provider sends it in few. | The catalog issues one ID for each request key, a hash of the SDK's invocation ID, the request and the step. Everything after that is the native path, with its fences and saved answers. |
| `Pending`, then `Active` | A stored state needs an owner that survives a gateway, and a way to end a build that nobody waits for. | The request lasts until the change is in effect. A build of over a minute needs a longer read timeout in the CLI. |
| The role, the description and the code's hash | In the catalog: a rollback would leave a hash that describes other code. | In the build's spec, so they belong to the version. A native deploy drops them, and the next plan rightly shows that. |
| Published versions | An alias for each: a function has 16, and hosts store each one's chunks, so a pipeline would fail at its 16th release. | A number for a retained version, which ends with it. |
| A body of 70 MB whose signature is not checked yet | In memory: a few strangers would fill the gateway. | On the spool's disk, under one account of the deploy queue. At most two verified bodies are decoded at once. |
| `CreateFunction` with a scoped token | The function's name is in that body, and without it the gateway would try 10,000 tokens. | Only the administrator creates functions. |

An operation takes the members that it implements, and what remains must be empty or a listed neutral value. A member that Lambda adds later is therefore refused, and not ignored.

## Checked with

OpenTofu with the AWS provider 6.46.0: an apply, a plan without changes, an update of code, environment, description, tags, concurrency and CORS, another such plan, and a destroy. That takes 110 s on
3 shared cores, against about 1 s for each build. The AWS CLI and the Go SDK cover the rest.

A second configuration had a change in every plan: `logging_config` was accepted as neutral and not reported, and `snap_start` had the same flaw. **What is accepted must be reported**, and the test's configuration now has both.
`image_config.command`, the usual way to name an image's handler, was refused, and now sets `--handler`. Operations such as `ListLayers` got an empty 404, because their paths begin with another API version.
