#include "bench/faults/referee.h"

namespace harborline::faults {
namespace {

// The promises' own figures are written here afresh, so that loosening the service can't loosen its check.
constexpr Duration kFreshWithin = 150ms;
constexpr Duration kOldWeightWithin = 300ms;
constexpr Duration kConfirmedWithin = 250ms;
constexpr Duration kCommittedWithin = 250ms;
constexpr Duration kHeldUpCommitWithin = 750ms;
constexpr Duration kTakeoverMarksFor = 250ms;
constexpr int kFewestWitnesses = 2;

// A belief this strong, in a truck that the last leader saw or showed this lately, must not be back near the
// prior under the next.
constexpr float kStrongBelief = 0.9F;
constexpr float kNearPrior = 0.6F;
constexpr Duration kInheritWithin = 350ms;
constexpr Duration kInheritShownWithin = 250ms;
// No track may end until it has gone unseen for this long.
constexpr Duration kTrackEndsAfter = 1300ms;
// A track may cross the edge of a segment's area this far from its truck.
constexpr float kTrackErrorM = 0.5F;
// A track that starts afresh from a sighting of the truck is nearer to it than this.
constexpr float kEchoBeyondM = 1;

// An object that has gone unseen for longer says by its age that it may be anywhere.
constexpr float kShownForS = 0.7F;

// A tracer can cost any car a tenth of its trust for a moment.
constexpr float kTrustFalls = 0.15F;

constexpr std::size_t kFramesKept = 200;

// Returns the entry, and whether it is new. The oldest make room first, so that a long run stays small.
template <class Value>
auto remember(std::map<FrameNumber, Value>& frames, FrameNumber frame, Value value) {
  if (frames.size() > kFramesKept) frames.erase(frames.begin());
  return frames.try_emplace(frame, value);
}

}  // namespace

void Referee::on_reply(int machine, ByteView reply) {
  const auto decoded = host::parse_reply(reply);
  if (!decoded) throw Breach("feed: a reply can't be read");
  if (const auto* record = std::get_if<Record>(&decoded->body)) {
    if (const auto* scene = std::get_if<SceneRecord>(record)) on_scene(machine, *scene);
    if (const auto* flag = std::get_if<FlagRecord>(record)) on_flag(*flag);
  }
  if (const auto* dossier = std::get_if<host::DossierReply>(&decoded->body))
    on_dossier(asked_about_.at(decoded->id), *dossier);
}

std::uint64_t Referee::asking_about(VehicleId vehicle, bool is_order) {
  asked_about_.push_back({vehicle, is_order});
  return asked_about_.size() - 1;
}

void Referee::on_dossier(Question question, const host::DossierReply& reply) {
  const VehicleId vehicle = question.vehicle;
  const auto dossier = judge::read_dossier(reply.dossier);
  if (question.is_order) {
    ++orders_confirmed_;
    ledger_.confirm_decisions(reply.holder, vehicle);
  }
  if (!dossier || !ledger_.follows(vehicle)) return;
  const Ledger::Record* record = ledger_.find(vehicle);
  require(record != nullptr && dossier->version <= record->dossier.version,
          "commit, then use: an operator was shown v{} version {}, which is not committed", raw(vehicle),
          dossier->version);
}

void Referee::on_flag(const FlagRecord& flag) {
  require(flag.vehicle == liar_, "honest vehicles: v{} was flagged as {}", raw(flag.vehicle),
          name_of(flag.kind));
  if (!ledger_.follows(liar_)) {
    caught_at_ = caught_at_.value_or(world_.now());
    return;
  }
  const Ledger::Record* record = ledger_.find(flag.vehicle);
  if (record == nullptr || record->dossier.flags_raised < flag.serial)
    throw Breach("commit, then use: a flag was published that no committed dossier counts");
  if (flags_.contains(flag.serial)) return;
  world_.trace("flag {} of v{} is published", flag.serial, raw(flag.vehicle));
  // The newest run of flagged versions begins with this flag or an earlier one.
  const auto flagged = [](const auto& entry) { return entry.second.flags > 0; };
  const auto newest = std::find_if(record->stamps.rbegin(), record->stamps.rend(), flagged);
  const auto first = std::find_if_not(newest, record->stamps.rend(), flagged).base();
  flags_[flag.serial] = {world_.now(), first->first};
  caught_at_ = caught_at_.value_or(world_.now());
}

void Referee::on_scene(int machine, const SceneRecord& record) {
  const Scene& scene = record.scene;
  Stream& stream = streams_[scene.segment];
  const auto [entry, added] = remember(stream.published, scene.frame, Sending{world_.now(), machine});
  const auto next = std::next(entry);
  require(added, "frame numbers: segment {} published {} twice", raw(scene.segment), raw(scene.frame));
  require(scene.frame > std::exchange(stream.last_by_machine[machine], scene.frame) &&
              (next == stream.published.end() || leader_of(next->first) != leader_of(scene.frame)),
          "frame numbers: segment {} went down to {}", raw(scene.segment), raw(scene.frame));
  check_marks(scene);
  check_objects(scene, stream);
  tracers.on_scene(scene, machine);
  measure_errors(record);
  for (const Contributor& contributor : record.vehicles) {
    if (!contributor.stamp) continue;
    check_stamp(contributor.vehicle, *contributor.stamp, scene, stream);
    if (contributor.vehicle == liar_) check_liars_trust(*contributor.stamp);
    last_weighed_[contributor.vehicle] = world_.now();
  }
}

void Referee::check_marks(const Scene& scene) const {
  const RegionId region = city_.segment(scene.segment).region;
  const Epoch epoch = leader_of(scene.frame);
  const Duration unconfirmed = world_.now() - ledger_.led_at(region, epoch);
  const Duration committed = ledger_.confirmed_at(region, epoch);
  const Duration uncommitted = world_.now() - committed;
  const Duration commit_within = world_.overdue_until() > committed ? kHeldUpCommitWithin : kCommittedWithin;
  require(
      scene.degraded || (unconfirmed < kConfirmedWithin && uncommitted < commit_within),
      "no weight unjudged: segment {} is not degraded, {} ms after its last quorum and {} ms after a commit",
      raw(scene.segment), unconfirmed / 1ms, uncommitted / 1ms);
  const Duration led = world_.now() - ledger_.took_over_at(region, epoch);
  require(scene.truncated || raw(epoch) == 1 || led >= kTakeoverMarksFor - 1ms,
          "nothing is dropped: segment {} is whole {} ms after a takeover", raw(scene.segment), led / 1ms);
}

void Referee::measure_errors(const SceneRecord& record) {
  const Duration misdating = std::chrono::abs(record.scene.time - (Clocks::kStart + world_.now()));
  worst_misdating_ = std::max(worst_misdating_, misdating);
  if (record.stale) return;
  worst_fresh_misdating_ = std::max(worst_fresh_misdating_, misdating);
  for (const SceneObject& object : record.scene.objects) {
    if (object.kind != ObjectClass::kTruck || object.status == Status::kRefuted || object.age_s > kShownForS)
      continue;
    const float off_m = norm(object.position - convoy_.truck_place(0));
    worst_misplacement_m_ = std::max(worst_misplacement_m_, off_m);
    if (!record.scene.truncated || object.existence > kNearPrior)
      worst_unexcused_misplacement_m_ = std::max(worst_unexcused_misplacement_m_, off_m);
  }
}

void Referee::check_objects(const Scene& scene, Stream& stream) {
  Truck truck{scene.frame};
  float off_m = 0;
  for (const SceneObject& object : scene.objects) {
    require(object.status == Status::kUnverified || (!scene.degraded && object.witnesses >= kFewestWitnesses),
            "unverified: segment {} shows an object as {} with {} witnesses", raw(scene.segment),
            name_of(object.status), object.witnesses);
    require(object.kind != Convoy::kPhantomClass || object.status != Status::kVerified,
            "unverified: segment {} shows the phantom as verified", raw(scene.segment));
    if (object.kind == ObjectClass::kTruck && object.existence > truck.existence) {
      truck = {scene.frame, world_.now() - from_seconds(object.age_s), object.existence, world_.now()};
      off_m = norm(object.position - convoy_.truck_place(0));
    }
  }
  if (scene.degraded) return;
  const Area& area = city_.scene_area(scene.segment);
  const bool inside = area.contains(convoy_.truck_place(kTrackErrorM));
  // It has driven out of the segment's area, where only an echo of it may be left.
  const bool only_echo = truck.existence <= kNearPrior && off_m > kEchoBeyondM;
  if (!inside && (truck.existence == 0 || only_echo)) {
    stream.truck.reset();
  } else if (truck.existence > 0) {
    check_belief(scene.segment, truck, stream.truck);
  }
  // So the belief is also followed through its region, in each segment whose area must hold the truck's
  // track.
  if (inside && area.contains(convoy_.truck_place(-kTrackErrorM)) && truck.existence > 0)
    check_belief(scene.segment, truck, region_trucks_[city_.segment(scene.segment).region]);
}

void Referee::check_belief(SegmentId segment, Truck truck, std::optional<Truck>& last) {
  if (last && truck.frame < last->frame) return;
  // Beliefs are working state, which a disk that is replaced may take with it.
  const RegionId region = city_.segment(segment).region;
  if (last && (world_.has_lost_commits || ledger_.lost_working_state_since(region, last->seen))) last.reset();
  // A leader that has ended the track, and committed that, has no belief to hand on.
  if (last && ledger_.confirmed_at(region, leader_of(last->frame)) - last->seen > kTrackEndsAfter &&
      ledger_.has_saved_no(ObjectClass::kTruck, region, leader_of(last->frame)))
    last.reset();
  if (last && last->existence >= kStrongBelief &&
      (world_.now() - last->seen <= kInheritWithin || world_.now() - last->shown <= kInheritShownWithin) &&
      leader_of(last->frame) != leader_of(truck.frame)) {
    world_.tally.count(Event::kBeliefInherited);
    require(truck.existence > kNearPrior,
            "no lost belief: segment {}'s truck fell from {:.2f} to {:.2f} in a takeover", raw(segment),
            last->existence, truck.existence);
  }
  last = truck;
}

void Referee::check_stamp(VehicleId vehicle, const Stamp& stamp, const Scene& scene, Stream& stream) const {
  const auto name = raw(vehicle);
  const auto segment = raw(scene.segment);
  require(!scene.degraded, "no weight unjudged: segment {} is degraded, and weighs v{}", segment, name);
  require(vehicle != liar_ || stamp.down_weighted() || world_.now() < liar_barred_from_,
          "flags stay: segment {} gives the liar a trust of {} after a loss", segment, stamp.trust);
  require(vehicle == liar_ || !stamp.down_weighted(), "honest vehicles: v{} is down-weighted", name);
  require(stamp.flags == 0 || stamp.down_weighted(), "flags stay: v{} is flagged, and has trust {}", name,
          stamp.trust);

  auto& versions = stream.versions[vehicle];
  const auto entry = remember(versions, scene.frame, stamp.version).first;
  require((entry == versions.begin() || std::prev(entry)->second <= stamp.version) &&
              (std::next(entry) == versions.end() || std::next(entry)->second >= stamp.version),
          "versions rise: segment {} shows v{} out of order at version {}", segment, name, stamp.version);
  if (ledger_.follows(vehicle)) check_against_ledger(vehicle, stamp, scene.segment);
}

void Referee::check_against_ledger(VehicleId vehicle, const Stamp& stamp, SegmentId segment) const {
  const auto name = raw(vehicle);
  const Ledger::Record* record = ledger_.find(vehicle);
  if (record == nullptr || !record->stamps.contains(stamp.version))
    throw Breach(fmt::format("commit, then use: segment {} weighs v{} by version {}, which is not committed",
                             raw(segment), name, stamp.version));
  require(record->stamps.at(stamp.version) == stamp, "one version, one stamp: v{} version {} has two", name,
          stamp.version);
  if (vehicle != liar_ || stamp.down_weighted()) return;
  const std::uint32_t cleared = record->dossier.flags_raised - record->dossier.stamp().flags;
  for (const auto& [serial, flag] : flags_) {
    require(serial <= cleared || stamp.version >= flag.version ||
                world_.now() - flag.published < kOldWeightWithin,
            "no old weight: segment {} gives v{} version {}, {} ms after its flag", raw(segment), name,
            stamp.version, (world_.now() - flag.published) / 1ms);
  }
}

// It never stops lying, so only an operator may give back what it has lost.
void Referee::check_liars_trust(const Stamp& stamp) {
  if (stamp.version <= liars_version_ || world_.now() < convoy_.lie_begins() || !ledger_.follows(liar_))
    return;
  const Ledger::Record& record = *ledger_.find(liar_);
  if (record.clears.upper_bound(std::exchange(liars_version_, stamp.version)) !=
      record.clears.upper_bound(stamp.version)) {
    liars_peak_ = 0;
    liars_low_.reset();
  }
  // Probation takes it lower than its lie had, and it may earn that much back.
  if (record.dossier.probation_sum > 0) {
    return require(stamp.trust <= liars_low_.value_or(1),
                   "no failure raises trust: the liar's is {} on probation", stamp.trust);
  }
  liars_peak_ = std::max(liars_peak_, stamp.trust);
  if (!liars_low_ && stamp.trust > liars_peak_ - kTrustFalls) return;
  liars_low_ = std::min(liars_low_.value_or(stamp.trust), stamp.trust);
  require(stamp.trust <= *liars_low_, "no failure raises trust: the liar's rose from {} to {}", *liars_low_,
          stamp.trust);
}

void Referee::on_read(const wire::FrameHead& frame, bool stale, Sending sending) {
  Stream& stream = streams_[frame.segment];
  require(remember(stream.digests, frame.number, frame.digest).first->second == frame.digest,
          "frame numbers: segment {} gave {} to two scenes", raw(frame.segment), raw(frame.number));
  world_.tally.count(stale            ? Event::kStaleScene
                     : frame.degraded ? Event::kDegradedScene
                                      : Event::kFreshScene);
  if (stale) return;
  const Duration ahead = frame.time - (Clocks::kStart + world_.now());
  worst_fresh_misdating_ = std::max({worst_fresh_misdating_, ahead, -ahead - kFreshWithin});
  // The feed dates the frame without the client's help: it was cut no later than its machine's next published
  // one.
  const auto in_epoch = std::ranges::find(stream.published, leader_of(frame.number),
                                          [](const auto& entry) { return leader_of(entry.first); });
  if (in_epoch == stream.published.end()) return;
  // The machine that cuts a frame sends it at once.
  if (sending.machine == in_epoch->second.machine)
    worst_fresh_misdating_ = std::max(worst_fresh_misdating_, Clocks::kStart + sending.time - frame.time);
  const auto later =
      std::find_if(stream.published.lower_bound(frame.number), stream.published.end(),
                   [&](const auto& entry) { return entry.second.machine == in_epoch->second.machine; });
  if (later == stream.published.end()) return;
  const Duration age = world_.now() - later->second.time;
  require(age <= kFreshWithin, "freshness: a frame cut over {} ms ago was read as fresh", age / 1ms);
}

Duration Referee::last_weighed(VehicleId vehicle) const {
  const auto found = last_weighed_.find(vehicle);
  return found == last_weighed_.end() ? -Duration{1h} : found->second;
}

}  // namespace harborline::faults
