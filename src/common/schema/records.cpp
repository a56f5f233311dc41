#include "schema/records.h"

#include "base/codec.h"

namespace harborline::schema {
namespace {

void put(Vec2 point, pb::Point* out) {
  out->set_x(point.x);
  out->set_y(point.y);
}

Vec2 point_in(const pb::Point& message) { return {message.x(), message.y()}; }

void put(const Sighting& sighting, pb::Sighting* out) {
  out->set_object_class(raw(sighting.kind));
  put(sighting.position, out->mutable_position());
  out->set_length(sighting.size.length);
  out->set_width(sighting.size.width);
  out->set_height(sighting.size.height);
  if (sighting.heading_deg) out->set_heading_deg(*sighting.heading_deg);
  if (sighting.velocity) put(*sighting.velocity, out->mutable_velocity());
}

Sighting sighting_in(const pb::Sighting& message) {
  return {enum_of<ObjectClass>(message.object_class()),
          point_in(message.position()),
          {message.length(), message.width(), message.height()},
          message.has_heading_deg() ? std::optional(message.heading_deg()) : std::nullopt,
          message.has_velocity() ? std::optional(point_in(message.velocity())) : std::nullopt};
}

void put(const EvidenceSample& sample, pb::EvidenceSample* out) {
  out->set_before_flag_us(sample.before_flag.count());
  put(sample.standpoint, out->mutable_standpoint());
  if (sample.claimed) put(*sample.claimed, out->mutable_claimed());
  if (sample.reference) put(*sample.reference, out->mutable_reference());
  for (const Testimony& testimony : sample.witnesses) {
    pb::Testimony* witness = out->add_witnesses();
    witness->set_vehicle(raw(testimony.vehicle));
    put(testimony.standpoint, witness->mutable_standpoint());
    witness->set_saw(testimony.saw);
  }
  out->set_sum(sample.sum);
  out->set_pair_score(sample.pair_score);
  out->set_trust(sample.trust);
  out->set_heading_deg(sample.heading_deg);
  out->set_range_m(sample.range_m);
  out->set_fov_deg(sample.fov_deg);
  for (const Sighting& occluder : sample.occluders) put(occluder, out->add_occluders());
}

EvidenceSample sample_in(const pb::EvidenceSample& message) {
  EvidenceSample sample{.before_flag = duration_of(message.before_flag_us()),
                        .standpoint = point_in(message.standpoint()),
                        .sum = message.sum(),
                        .pair_score = message.pair_score(),
                        .trust = message.trust(),
                        .heading_deg = message.heading_deg(),
                        .range_m = message.range_m(),
                        .fov_deg = message.fov_deg()};
  if (message.has_claimed()) sample.claimed = sighting_in(message.claimed());
  if (message.has_reference()) sample.reference = sighting_in(message.reference());
  for (const pb::Testimony& witness : message.witnesses())
    sample.witnesses.push_back({VehicleId{witness.vehicle()}, point_in(witness.standpoint()), witness.saw()});
  for (const pb::Sighting& occluder : message.occluders()) sample.occluders.push_back(sighting_in(occluder));
  return sample;
}

void put(const SceneRecord& record, pb::Scene* out) {
  out->set_scene(field_of(encode(record.scene)));
  out->set_vehicles(field_of(encode(record.vehicles)));
  out->set_withheld(withheld_in(record.vehicles));
  out->set_stale(record.stale);
  out->set_serial(record.serial);
  if (record.scene.ground) out->set_ground(field_of(encode(*record.scene.ground)));
  std::string& borne_out = *out->mutable_borne_out();
  for (const SceneObject& object : record.scene.objects)
    borne_out.push_back(static_cast<char>(object.borne_out.bits()));
}

std::optional<Record> scene_in(const pb::Scene& message) {
  auto scene = decode<Scene>(bytes_in(message.scene()));
  auto vehicles = decode<std::vector<Contributor>>(bytes_in(message.vehicles()));
  if (!scene || !vehicles) return std::nullopt;
  const ByteView borne_out = bytes_in(message.borne_out());
  for (std::size_t row = 0; row < std::min(borne_out.size(), scene->objects.size()); ++row)
    scene->objects[row].borne_out = BorneOut::of(borne_out[row]);
  if (!message.ground().empty()) scene->ground = decode<SceneGround>(bytes_in(message.ground()));
  std::string_view withheld = message.withheld();
  take_withheld(withheld, *vehicles);
  return SceneRecord{std::move(*scene), message.stale(), std::move(*vehicles), message.serial()};
}

void put(const LoadRecord& load, pb::Load* out) {
  out->set_region(raw(load.region));
  out->set_time_us(microseconds_of(load.time));
  out->set_pairs(load.pairs);
  out->set_sums(load.sums);
  out->set_second_tier(load.second_tier);
  out->set_refused(load.refused);
  out->set_reports(load.reports);
  out->set_vehicles(load.vehicles);
  out->set_slowest_answer_us(load.slowest_answer.count());
}

LoadRecord load_in(const pb::Load& message) {
  return {.region = static_cast<RegionId>(message.region()),
          .time = time_of(message.time_us()),
          .pairs = message.pairs(),
          .sums = message.sums(),
          .second_tier = message.second_tier(),
          .refused = message.refused(),
          .reports = message.reports(),
          .vehicles = message.vehicles(),
          .slowest_answer = duration_of(message.slowest_answer_us())};
}

}  // namespace

pb::Stamp to_message(const Stamp& stamp) {
  pb::Stamp out;
  out.set_version(stamp.version);
  out.set_trust(stamp.trust);
  out.set_flags(stamp.flags);
  out.set_held(stamp.held);
  out.set_on_probation(stamp.on_probation);
  return out;
}

Stamp from_message(const pb::Stamp& message) {
  return {message.version(), message.trust(), message.flags(), message.held(), message.on_probation()};
}

pb::Flag to_message(const FlagRecord& flag) {
  pb::Flag out;
  out.set_vehicle(raw(flag.vehicle));
  out.set_serial(flag.serial);
  out.set_time_us(microseconds_of(flag.time));
  out.set_kind(raw(flag.kind));
  out.set_object_class(raw(flag.object));
  put(flag.position, out.mutable_position());
  for (const VehicleId witness : flag.witnessed_by) out.add_witnessed_by(raw(witness));
  out.set_hold(raw(flag.hold));
  out.set_make(raw(flag.make));
  out.set_group(raw(flag.group));
  out.set_segment(flag.segment);
  out.set_tag(raw(flag.tag));
  return out;
}

FlagRecord from_message(const pb::Flag& message) {
  FlagRecord flag{.vehicle = VehicleId{message.vehicle()},
                  .serial = message.serial(),
                  .time = time_of(message.time_us()),
                  .kind = enum_of(message.kind(), FlagKind::kAltered),
                  .object = enum_of<ObjectClass>(message.object_class()),
                  .position = point_in(message.position()),
                  .hold = enum_of(message.hold(), HoldCause::kUpgrade),
                  .make = MakeId{message.make()},
                  .group = GroupId{message.group()},
                  .segment = message.segment(),
                  .tag = FlagTag{message.tag()}};
  for (const std::uint64_t witness : message.witnessed_by()) flag.witnessed_by.push_back(VehicleId{witness});
  return flag;
}

pb::FlagEvent to_message(const FlagEvent& event) {
  pb::FlagEvent out;
  out.set_vehicle(raw(event.vehicle));
  out.set_first_serial(event.first_serial);
  out.set_serial(event.serial);
  out.set_time_us(microseconds_of(event.time));
  out.set_kind(raw(event.kind));
  out.set_hold(raw(event.hold));
  out.set_by(event.by);
  out.set_reason(event.reason);
  for (const FlagKey flag : event.flags) {
    pb::FlagKey& named = *out.add_flags();
    named.set_serial(flag.serial);
    named.set_tag(raw(flag.tag));
  }
  return out;
}

// An event of an unknown kind must not close a flag.
FlagEvent from_message(const pb::FlagEvent& message) {
  std::vector<FlagKey> flags;
  for (const pb::FlagKey& named : message.flags()) flags.push_back({named.serial(), FlagTag{named.tag()}});
  return {.vehicle = VehicleId{message.vehicle()},
          .serial = message.serial(),
          .time = time_of(message.time_us()),
          .by = message.by(),
          .reason = message.reason(),
          .kind = enum_of(message.kind(), FlagEventKind::kHeld),
          .hold = enum_of(message.hold(), HoldCause::kUpgrade),
          .first_serial = message.first_serial(),
          .flags = std::move(flags)};
}

pb::FlagEvidence to_message(const FlagEvidence& evidence) {
  pb::FlagEvidence out;
  *out.mutable_flag() = to_message(evidence.flag);
  for (const EvidenceSample& sample : evidence.samples) put(sample, out.add_samples());
  for (const Factor& factor : evidence.factors) {
    pb::FlagEvidence::Factor* written = out.add_factors();
    written->set_name(factor.name);
    written->set_value(factor.value);
    written->set_nats(factor.nats);
  }
  return out;
}

FlagEvidence from_message(const pb::FlagEvidence& message) {
  FlagEvidence evidence{.flag = from_message(message.flag())};
  for (const pb::EvidenceSample& sample : message.samples()) evidence.samples.push_back(sample_in(sample));
  for (const pb::FlagEvidence::Factor& factor : message.factors())
    evidence.factors.push_back({factor.name(), factor.value(), factor.nats()});
  return evidence;
}

pb::Record to_feed_message(const Record& record) {
  pb::Record out;
  if (const auto* scene = std::get_if<SceneRecord>(&record)) put(*scene, out.mutable_scene());
  if (const auto* flag = std::get_if<FlagRecord>(&record)) *out.mutable_flag() = to_message(*flag);
  if (const auto* event = std::get_if<FlagEvent>(&record)) *out.mutable_flag_event() = to_message(*event);
  if (const auto* load = std::get_if<LoadRecord>(&record)) put(*load, out.mutable_load());
  return out;
}

std::optional<Record> from_message(const pb::Record& message) {
  if (message.has_scene()) return scene_in(message.scene());
  if (message.has_flag()) return from_message(message.flag());
  if (message.has_flag_event()) return from_message(message.flag_event());
  if (message.has_load()) return load_in(message.load());
  return std::nullopt;
}

}  // namespace harborline::schema
