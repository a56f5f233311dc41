# Old formats are read in one folder

## The problem

Seven readers of old layouts stood in six modules. Only the store's files were migrated at a start. A region's tables were converted by
its next leader, and a header, vouch, flag or dossier whenever it was read, by trying one layout and then the other. So a parked
dossier of 0.1.0 could lie in a store of any later format, and every change to a dossier had to keep three layouts readable in the judge's own module.

## The options

- **Move the files and keep the calls.** That tidies the tree, and leaves every fallback.
- **Have the leader convert everything, in a commit.** One version would always name the same bytes, but followers would hold old
  headers and values until then, and so would need the readers too.
- **Have each node convert its own replicas as it migrates its store.** Chosen. The conversion depends only on the replica, and on the map for a flag's
  segment name, so equal replicas stay equal. It changes nothing the second time, so a crash before the label changes is harmless.

A value of custody that can't be read used to stop its region. Now the store is set aside as damaged, and the node recovers from its peers.

## What could not move to the start

A cluster file is signed, and no node can sign it anew, so format 1 is read whenever it is opened until the next publication. A sensor
model of format 1 is a user's file. Both readers are in the folder, and are built into the module that opens the file, which avoids a
cycle between libraries. What old data did not record stays as states of today's types, such as a flag that was perhaps confirmed.
