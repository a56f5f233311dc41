# RF8: more liars go unflagged among blackouts and vouches

Seen when the record's check was repeated on 2e3429e7. It is open, not traced, and has no test.

**How it showed.** One campaign on five nodes has blackouts, vouches, old disks and power cuts for 150 s. In three runs, 21, 9 and 10 of its 91 liars were never flagged. Its one run on cbe1c547 had 3.
The checker found no breach, since none of them was witnessed with a weight for longer than promise 5 allows.

**Where to look.** The faults' timing differs from run to run, and the machine was busy, so this may be chance. Since cbe1c547, a `vouch` that loses a flag raises the alarm (RG3), and a run waits after three groups fall silent together (DE2). Either could leave liars with no weight and no flag.
