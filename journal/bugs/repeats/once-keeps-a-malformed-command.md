# `ONCE` used up its token on a malformed command

**Found by** a model tester. After `ONCE ... SET k 1 EX`, the corrected command was refused, though the manual says that a malformed command stores nothing.

**Cause.** Only the mistakes that the table of commands finds counted as malformed.

**Fix.** A syntax error or a wrong number of arguments that the handler finds stores nothing either, unless a script gave it.
An error about a value is still the command's reply: `INCRBY` gives the same one for a bad argument and for a bad stored number.

**Test.** `OnceTest.ARefusalStoresNothing`.
