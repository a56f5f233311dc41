#include "console/clearance.h"

#include "base/error.h"
#include "console/flag_id.h"
#include "judge/decisions.h"

namespace harborline::console {
namespace {

using judge::Firmness;

// The dossier and the ledger each know things that the other may not. A confirmation may be only an
// event, and merging two copies of a dossier holds a flag with no event, which no operator can then have
// seen.
Firmness firmness_to_accept(const judge::OpenFlag& flag, const LedgerFlag* listed, bool ledger_is_whole) {
  const Firmness own = judge::firmness_of(flag);
  if (listed != nullptr && listed->state == FlagState::kConfirmed) return Firmness::kConfirmed;
  if (listed == nullptr || !ledger_is_whole || own == Firmness::kConfirmed) return own;
  if (listed->state != FlagState::kOpen) return std::min(own, Firmness::kHeld);
  // An operator's act that is missing from the ledger was dropped with no record of its outcome.
  return flag.hold == HoldCause::kOperator && own == Firmness::kPerhapsConfirmed ? own : Firmness::kOpen;
}

std::string_view words_for(Firmness firmness, const Ledger& ledger) {
  if (firmness == Firmness::kConfirmed) return "it is confirmed as a real lie";
  if (firmness != Firmness::kPerhapsConfirmed) return "it is held";
  return ledger.silent.empty() ? "it may have been confirmed, in a record that is no longer kept"
                               : "a region that is silent may have its confirmation";
}

}  // namespace

judge::Seen terms_of(const Clearance& clearance, const judge::Dossier& dossier, const Ledger& ledger) {
  judge::Seen seen{dossier.decisions.count};
  for (const judge::OpenFlag& flag : dossier.open_flags) {
    const Firmness firmness =
        firmness_to_accept(flag, ledger.find(clearance.vehicle, flag.key()), ledger.silent.empty());
    const std::string id =
        id_of(clearance.name, flag.key(),
              flags_fitting({.serial = flag.serial}, clearance.vehicle, ledger, dossier).size() > 1);
    const auto refuse_unchosen = [&](std::string_view why) {
      throw Error("clearing takes all of a vehicle's flags, and {} was not chosen though {}", id, why);
    };
    const auto chosen = clearance.chosen.find(flag.key());
    const bool is_chosen = chosen != clearance.chosen.end();
    const bool is_earlier =
        !clearance.chosen.empty() && flag.serial < clearance.chosen.rbegin()->first.serial;
    const Firmness accepted = is_chosen ? chosen->second : Firmness::kHeld;
    if (!is_chosen && firmness > accepted) refuse_unchosen(words_for(firmness, ledger));
    if (!is_chosen && (!clearance.takes_earlier || !is_earlier)) refuse_unchosen("it is open too");
    if (firmness > accepted) {
      throw Error("{} is not as it was listed: {}. Look at it again, or clear it by its id", id,
                  words_for(firmness, ledger));
    }
    seen.flags.push_back({flag.key(), std::max(accepted, judge::firmness_of(flag))});
  }
  // A silent region may have the closing.
  if (!ledger.silent.empty()) return seen;
  for (const auto& [flag, firmness] : clearance.chosen) {
    const LedgerFlag* listed = ledger.find(clearance.vehicle, flag);
    if (listed != nullptr && !listed->is_closed() && dossier.has_closed(flag))
      seen.unrecorded.push_back(flag);
  }
  return seen;
}

}  // namespace harborline::console
