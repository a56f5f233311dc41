#include "region/salvage.h"

#include "base/contains.h"
#include "custody/custody.pb.h"
#include "region/archive.h"
#include "region/keys.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

namespace harborline::region {
namespace {

// A flag that was raised this long before its vehicle was last judged is in an earlier write. Longer allows
// for slower commits, and sends more evidence that the region has.
constexpr Duration kJustRaised = 5s;
// More brings a flag back sooner, and adds to the load just as a city starts.
constexpr std::size_t kPartsPerRound = 64;

void add_part(VehicleId vehicle, ByteView stored, const State& state, pb::Salvage& salvage) {
  const auto whole = trust::read_dossier(stored);
  if (!whole) return;
  pb::Salvage::Part& part = *salvage.add_parts();
  part.set_vehicle(raw(vehicle));
  part.set_dossier(schema::field_of(trust::stored({.version = whole->version,
                                                   .flags_raised = whole->flags_raised,
                                                   .skipped = whole->skipped,
                                                   .open_flags = whole->open_flags,
                                                   .latest_flags = whole->latest_flags,
                                                   .decisions = whole->decisions,
                                                   .history = whole->history,
                                                   .trust = whole->trust,
                                                   .judged = whole->judged_at()})));
  for (const trust::OpenFlag& flag : whole->open_flags) {
    const Key key = Archive::flag_key(vehicle, flag.key());
    const auto evidence = state.contains(key) ? schema::read_flag(key, state.at(key)) : std::nullopt;
    if (evidence && whole->judged_at() - evidence->flag.time < kJustRaised)
      part.add_flags(schema::field_of(state.at(key)));
  }
}

// Counts can't tell, since the salvaged write may have a decision of its own.
bool has_later_decision(const trust::Dossier& dossier, const trust::Dossier& rival) {
  return dossier.decisions.count > rival.decisions.count ||
         std::ranges::any_of(dossier.decisions.latest,
                             [&](std::uint64_t digest) { return !contains(rival.decisions.latest, digest); });
}

// A clear takes all that was held against a vehicle before it, and so it takes the salvage too.
bool has_later_clear(const trust::Dossier& dossier, const trust::Dossier& rival) {
  const auto was_closed_since = [&](FlagKey flag) {
    return dossier.has_closed(flag) && !rival.has_closed(flag);
  };
  return has_later_decision(dossier, rival) &&
         (std::ranges::any_of(dossier.latest_flags, was_closed_since) ||
          std::ranges::any_of(rival.open_flags, was_closed_since, &trust::OpenFlag::key));
}

}  // namespace

Bytes salvage_from(const State& state) {
  pb::Salvage salvage;
  for (const auto& [key, stored] : entries_of(state, Table::kDossier))
    add_part(VehicleId{key.id}, stored, state, salvage);
  for (const auto& [key, stored] : entries_of(state, Table::kOutbox)) {
    if (const auto parcel = schema::parse<custody::pb::Parcel>(stored))
      add_part(VehicleId{parcel->vehicle()}, schema::bytes_in(parcel->dossier()), state, salvage);
  }
  return schema::serialize(salvage);
}

bool absorb(const pb::Salvage::Part& part, trust::Dossier& dossier) {
  auto rival = trust::read_dossier(schema::bytes_in(part.dossier()));
  if (!rival || has_later_clear(dossier, *rival)) return false;
  trust::Dossier merged = dossier;
  // With no fault, only an operator could have raised its trust faster than this.
  if (!has_later_decision(dossier, *rival)) {
    const auto since_s = static_cast<float>(seconds(dossier.judged_at() - rival->judged_at()));
    merged.trust = std::min(merged.trust, rival->trust + trust::kTrustRisePerS * std::max(since_s, 0.0F));
  }
  // A decision in that write was never confirmed to its operator, and has no record.
  rival->decisions = {};
  std::erase_if(rival->open_flags, [&](const trust::OpenFlag& flag) { return dossier.knows_of(flag.key()); });
  if (!rival->open_flags.empty()) merged.merge_flags(*rival);
  if (merged.stamp() == dossier.stamp()) return false;
  merged.version = std::max(dossier.version, rival->version) + 1;
  dossier = std::move(merged);
  return true;
}

std::vector<FlagEvidence> flags_new_to(const trust::Dossier& dossier, const pb::Salvage::Part& part) {
  std::vector<FlagEvidence> flags;
  for (const std::string& stored : part.flags()) {
    auto evidence = schema::read_flag({Table::kFlag, part.vehicle()}, schema::bytes_in(stored));
    if (!evidence || dossier.knows_of(evidence->flag.key())) continue;
    if (!evidence->flag.held()) evidence->flag.hold = HoldCause::kInterrupted;
    flags.push_back(std::move(*evidence));
  }
  return flags;
}

bool Salvages::take(ByteView salvage) {
  const auto whole = schema::parse<pb::Salvage>(salvage).value_or(pb::Salvage{});
  bool is_settled = true;
  for (const pb::Salvage::Part& part : whole.parts()) {
    if (settled_.contains(name_of(part))) continue;
    due_.emplace(name_of(part), part);
    is_settled = false;
  }
  return is_settled;
}

std::vector<pb::Salvage::Part> Salvages::take_due() {
  std::vector<pb::Salvage::Part> parts;
  while (!due_.empty() && parts.size() < kPartsPerRound)
    parts.push_back(std::move(due_.extract(due_.begin()).mapped()));
  return parts;
}

}  // namespace harborline::region
