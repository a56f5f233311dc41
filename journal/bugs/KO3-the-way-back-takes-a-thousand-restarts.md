# KO3: the way back from the upgrade can take a thousand restarts

Found by a tester of the operator's tools.

**Promise.** The steps under "Going back" in docs/deploying.md undo the upgrade.

**How it showed.** One region of a 0.4.0 cluster was vouched for before the upgrade, so the epochs were 1004, 4, 2, 3, 2 and 3. Step 4 says to restart every node until the lowest epoch is above the highest that was noted.
After 15 rounds the lowest was 17, so about a thousand are needed, with the vehicles shut out.

**Control.** With no vouch it took four rounds.

**Cause.** A vouch raises one region's epoch by 1,000, and each takeover raises only its own region's. The page compares all regions with the highest. A segment's frames depend only on its own region's epoch,
so each region need only pass the epoch that it had itself, which here took a few rounds. A vouch after the upgrade still calls for the page's last resort, which it offers only "if the epochs can't be read".

**To repeat.** Found nine nodes with 0.4.0, kill three members of one region, vouch, and start them. Upgrade, and follow the way back.

**Fix.** The page compares each region with its own epoch, and offers the last resort after a `vouch` too. Only the page changed, so there is no test.
