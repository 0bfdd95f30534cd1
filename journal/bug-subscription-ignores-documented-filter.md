# The TypeScript client ignored the documented filter and abort signal

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as other tokens' outcomes from `client.subscribeOutcomes("earliest", signal, { token })`, in a loop that the abort did not end.
- **Cause.** The page described `ExecutorClient`'s arguments. `Client` took the signal for its options, and `checkKeys` passed it, because it has no enumerable keys.
- **Fix.** `Client.subscribeOutcomes` takes both forms, so programs that followed the page work. A filter after options, options in place of a signal, and any
  built-in object such as a `Map` in place of a plain one are errors.
- **Test.** `sdk/typescript/test/subscription-arguments.test.ts`
- **Cost.** None.
