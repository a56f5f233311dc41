# The console names an erased vehicle

**How it showed.** After `erase`, an open vehicle's page kept its name, the archive's map drew its name and place, and an old search offered it. If a second tab asked for the vehicle, its flag's page kept the time, the place and the form.

**Cause.** Each view had been taught to forget by itself. The server also learnt a name from any question whose hash fitted a dossier, so one tab gave the erased name back to all.

**Fix.** The server masks each answer by the cluster file's erasures at that moment, whatever the nodes or the archive still have. Each tab clears its storage and reloads when the erasures change, and asks about any address that it is brought to.
Teaching the remaining views was the other option, and would have left the next view to be found. The cost is that an erasure wipes a half-typed reason and the ticks in every open tab.

**Tests.** tests/live/test_erased_names.py, in Chromium. All three failed on 0.7.0.

**A fault of the fix.** A page hides itself before it reloads. Evidence that arrived in that moment was drawn on a canvas of no size, and the script failed, in about one run of thirty.
A plan with no room is not drawn. `test_no_script_fails_while_a_page_is_hidden_to_forget` stages it.
