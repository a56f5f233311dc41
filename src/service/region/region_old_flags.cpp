// A flag may be closed in any region, and its vehicle may never come back to the one that has its evidence.
#include "region/region.h"
#include "schema/message.h"

namespace harborline::region {
namespace {

std::vector<FlagKey> flags_in(const pb::ForHolder& message) {
  return decode<std::vector<FlagKey>>(schema::bytes_in(message.old_flags().flags()))
      .value_or(std::vector<FlagKey>{});
}

}  // namespace

void Region::ask_about_old_flags(Now now) {
  const auto old = setup_.durable && !is_idle(now.mono) ? archive_.next_to_ask_about(now.mono) : std::nullopt;
  if (!old) return;
  pb::Envelope envelope;
  envelope.mutable_for_holder()->set_vehicle(raw(old->first));
  pb::OldFlags& question = *envelope.mutable_for_holder()->mutable_old_flags();
  question.set_origin(raw(setup_.id));
  question.set_flags(schema::field_of(encode(old->second)));
  pass_to_holder(envelope, std::nullopt, now);
}

// `held` is null for a dossier that is parked, and stays so.
void Region::tell_of_closed_flags(const pb::ForHolder& question, const Resident* held, Now now) {
  if (held != nullptr && (!held->is_believed() || held->synced != held->dossier.stamp())) return;
  const ByteView parked = custody_.parked(VehicleId{question.vehicle()});
  const auto dossier = held != nullptr  ? held->dossier
                       : parked.empty() ? std::nullopt
                                        : trust::read_dossier(parked);
  const std::uint32_t origin = question.old_flags().origin();
  if (!dossier || dossier->behind || lacks_commits_ || origin >= setup_.city.region_count()) return;
  std::vector<FlagKey> closed = flags_in(question);
  std::erase_if(closed, [&](FlagKey flag) { return !dossier->has_closed(flag); });
  if (closed.empty()) return;
  pb::Envelope reply;
  *reply.mutable_closed() = question;
  reply.mutable_closed()->mutable_old_flags()->set_flags(schema::field_of(encode(closed)));
  if (origin == raw(setup_.id)) return take_closed_flags(reply.closed());
  post_.send(static_cast<RegionId>(origin), MessageKind::kStray, reply, now);
}

void Region::take_closed_flags(const pb::ForHolder& answer) {
  for (const FlagKey flag : flags_in(answer)) archive_.note_closed(VehicleId{answer.vehicle()}, flag);
}

}  // namespace harborline::region
