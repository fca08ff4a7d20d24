# A folder that was put back was admitted before it was sealed again

The simulator found it. The cluster then went down, and the folder's seal did not know the admitted copy, so the folder stayed doubted though it was current.

From protocol level 4 a node's entry says that it is resealing, and no primary admits it meanwhile. `SealedFolders.AFolderThatWasPutBackIsAdmittedOnlyOnceItsSealKnowsTheNewCopy` shows it.
Such a node is admitted only after its verdict and one more sync.
