#include "calibrate/planted_lies.h"

#include "calibrate/clear_view.h"
#include "model/family.h"
#include "replay/replay.h"

namespace harborline::calibrate {
namespace {

using judge::Lie;

constexpr Duration kPromised = 3s;
// A lie that has not been witnessed for long enough by then is given up, and not counted.
constexpr Duration kLongestLie = 10s;
// Of honest driving, before each lie.
constexpr Duration kSettling = 8s;
constexpr Duration kBetweenTries = 1s;
constexpr Duration kLongestSilence = 1500ms;
// Liars keep this far apart, so that each has honest witnesses and none shields another.
constexpr float kApartM = 40;
constexpr float kLaneM = 3.5F;
// A sighting this near an object's box is of that object.
constexpr float kSameM = 1.5F;
constexpr float kPhantomFromSenderM = 18;
constexpr float kRoomM = 2;
constexpr float kWalkingMps = 1.2F;
constexpr std::uint32_t kPhantomId = 65000;

struct Episode {
  std::size_t promised = 0;  // In kPromisedLies.
  SceneObject target;        // As of the sender's last report.
  WallTime began;
  Duration witnessed{};
  bool is_told = true;  // A sender can't move a car that its list lacks.
};

// Where the lie puts something. A car that is moved on to another is only that one, listed twice.
bool has_room(const Episode& episode, std::span<const SceneObject> scene) {
  const Lie lie = kPromisedLies[episode.promised].lie;
  const SceneObject& target = episode.target;
  const Vec2 place =
      target.position + direction_of(target.heading_deg + 90) * (lie == Lie::kMoved ? kLaneM : 0);
  return lie == Lie::kHidden || std::ranges::none_of(scene, [&](const SceneObject& other) {
           return other.id != target.id && other.status == Status::kVerified &&
                  distance_from(other, place) < kRoomM;
         });
}

struct Sender {
  // Each lie is told under a new name, since a caught liar is of no further use.
  std::string alias;
  int lies = 0;
  MakeId make{};
  GroupId group{};
  Eye eye;
  WallTime last;
  WallTime next_try;
  std::optional<WallTime> down_weighted;
  std::optional<Episode> episode;
};

class Planter {
 public:
  explicit Planter(const City& city) : city_(city) {}

  void read(Record record);
  void tell(RecordedReport& recorded);

  std::map<MakeId, PromisedCatches> catches;

 private:
  // A segment's newest scene, and who was in it.
  struct Street {
    WallTime time;
    std::vector<SceneObject> objects;
    std::vector<Sender*> senders;
  };

  void rename(const std::string& name, Sender& sender, WallTime now);
  void try_to_begin(Sender& sender, const Street& street, WallTime now);
  bool is_witnessed(const Sender& liar, const Episode& episode, const Street& street) const;
  bool follow(Sender& sender, const Street& street, Duration elapsed, bool is_thinned);
  void alter(const Sender& sender, Episode& episode, Report& report) const;

  const City& city_;
  std::map<std::string, Sender> senders_;
  std::map<VehicleId, Sender*> by_alias_;
  std::map<SegmentId, Street> streets_;
  std::uint32_t tries_ = 0;
};

void Planter::read(Record record) {
  auto* scene = std::get_if<SceneRecord>(&record);
  if (scene == nullptr) return;
  Street& street = streets_[scene->scene.segment] = {scene->scene.time, std::move(scene->scene.objects)};
  for (const Contributor& contributor : scene->vehicles) {
    const auto found = by_alias_.find(contributor.vehicle);
    if (found == by_alias_.end()) continue;
    street.senders.push_back(found->second);
    if (!found->second->down_weighted && contributor.stamp && contributor.stamp->down_weighted())
      found->second->down_weighted = street.time;
  }
}

void Planter::rename(const std::string& name, Sender& sender, WallTime now) {
  by_alias_.erase(vehicle_id(sender.alias));
  sender.alias = fmt::format("{}#{}", name, sender.lies++);
  by_alias_[vehicle_id(sender.alias)] = &sender;
  sender.next_try = now + kSettling;
  sender.down_weighted.reset();
  sender.episode.reset();
}

bool Planter::is_witnessed(const Sender& liar, const Episode& episode, const Street& street) const {
  const auto sees = [&](const Sender& one) {
    return sees_clearly(city_, one.eye, episode.target, street.objects);
  };
  if (kPromisedLies[episode.promised].lie != Lie::kPhantom && !sees(liar)) return false;
  std::optional<GroupId> first;
  for (const Sender* other : street.senders) {
    if (other->group == liar.group || other->group == first || other->episode || other->down_weighted ||
        liar.last - other->last > kLongestSilence || !sees(*other))
      continue;
    if (first) return true;
    first = other->group;
  }
  return false;
}

void Planter::try_to_begin(Sender& sender, const Street& street, WallTime now) {
  sender.next_try = now + kBetweenTries;
  const auto lies_nearby = [&](const Sender* other) {
    return other->episode && norm(other->eye.place - sender.eye.place) < kApartM;
  };
  if (sender.down_weighted || std::ranges::any_of(street.senders, lies_nearby)) return;
  Episode episode{.promised = ++tries_ % std::size(kPromisedLies), .began = now};
  const PromisedLie& promised = kPromisedLies[episode.promised];
  if (promised.lie == Lie::kPhantom) {
    const auto heading_deg = static_cast<float>(tries_ * 137 % 360);
    episode.target = {.kind = ObjectClass::kPedestrian,
                      .position = sender.eye.place + direction_of(heading_deg) * kPhantomFromSenderM,
                      .velocity = direction_of(heading_deg + 90) * kWalkingMps,
                      .size = typical_size(ObjectClass::kPedestrian)};
    if (has_room(episode, street.objects) &&
        sees_clearly(city_, sender.eye, episode.target, street.objects) &&
        is_witnessed(sender, episode, street))
      sender.episode = episode;
    return;
  }
  for (std::size_t index = 0; index < street.objects.size() && !sender.episode; ++index) {
    episode.target = street.objects[(index + tries_) % street.objects.size()];
    if (episode.target.status == Status::kVerified && family_of(episode.target.kind) == promised.family &&
        has_room(episode, street.objects) && is_witnessed(sender, episode, street))
      sender.episode = episode;
  }
}

// False once the lie is over.
bool Planter::follow(Sender& sender, const Street& street, Duration elapsed, bool is_thinned) {
  if (!sender.episode) return false;
  Episode& episode = *sender.episode;
  const bool is_phantom = kPromisedLies[episode.promised].lie == Lie::kPhantom;
  const auto seen = std::ranges::find(street.objects, episode.target.id, &SceneObject::id);
  const bool is_shown = !is_phantom && seen != street.objects.end();
  if (is_shown) episode.target = *seen;
  episode.target.position +=
      episode.target.velocity * static_cast<float>(seconds(is_shown ? sender.last - street.time : elapsed));

  if (sender.last > episode.began && (episode.is_told || is_thinned) && (is_phantom || is_shown) &&
      is_witnessed(sender, episode, street))
    episode.witnessed += std::min<Duration>(elapsed, kLongestSilence);
  // A thinned list may leave a vehicle out for a second and a person for half of one, twice over.
  const Duration allowed = kPromised + (!is_thinned ? 0s : is_phantom ? 1s : 2s);
  if (episode.witnessed < allowed) return sender.last - episode.began < kLongestLie;
  Catches& tally = catches[sender.make][episode.promised];
  ++tally.told;
  // A slow sender's time runs out between two of its reports.
  const WallTime due = sender.last - (episode.witnessed - allowed);
  tally.in_time += sender.down_weighted && *sender.down_weighted <= due ? 1 : 0;
  return false;
}

void Planter::alter(const Sender& sender, Episode& episode, Report& report) const {
  const SceneObject& target = episode.target;
  const float north_deg = city_.plane().north_heading_deg(sender.eye.place);
  const auto distance_to = [&](const Detection& seen) {
    return distance_from(target, sender.eye.place + turned_clockwise(seen.offset, north_deg));
  };
  const auto is_of_target = [&](const Detection& seen) {
    const bool is_person = seen.kind == ObjectClass::kPedestrian || seen.kind == ObjectClass::kCyclist;
    return !is_person && distance_to(seen) < kSameM;
  };
  const Lie lie = kPromisedLies[episode.promised].lie;
  if (lie == Lie::kHidden) {
    std::erase_if(report.objects, is_of_target);
  } else if (lie == Lie::kMoved) {
    const auto nearest = std::ranges::min_element(report.objects, {}, distance_to);
    episode.is_told = nearest != report.objects.end() && is_of_target(*nearest);
    if (episode.is_told) nearest->offset += direction_of(target.heading_deg - north_deg + 90) * kLaneM;
  } else if (report.objects.size() < kMaxDetections) {
    report.objects.push_back({.id = kPhantomId,
                              .kind = target.kind,
                              .offset = turned_clockwise(target.position - sender.eye.place, -north_deg),
                              .velocity = turned_clockwise(target.velocity, -north_deg),
                              .size = target.size});
  }
}

void Planter::tell(RecordedReport& recorded) {
  const WallTime now = recorded.arrives;
  Report& report = recorded.report;
  Sender& sender = senders_[recorded.vehicle];
  if (sender.alias.empty()) {
    sender = {.make = identity_of(recorded).make, .group = identity_of(recorded).group, .last = now};
    rename(recorded.vehicle, sender, now);
  }
  const Duration elapsed = now - std::exchange(sender.last, now);
  sender.eye = eye_of(city_.plane(), report);
  if (const auto segment = city_.segment_at(sender.eye.place)) {
    const Street& street = streets_[*segment];
    if (!sender.episode && now >= sender.next_try) try_to_begin(sender, street, now);
    if (sender.episode && !follow(sender, street, elapsed, recorded.thinned))
      rename(recorded.vehicle, sender, now);
    if (sender.episode) alter(sender, *sender.episode, report);
  }
  // Under all its names it is one witness.
  if (recorded.group.empty()) recorded.group = fmt::format("#{}", raw(sender.group));
  recorded.vehicle = sender.alias;
}

}  // namespace

std::map<MakeId, PromisedCatches> plant_lies(const City& city, const judge::SensorModel& model,
                                             const Source& source, replay::WorkerPool* pool) {
  Planter planter(city);
  replay::Replay replay(city, model, {}, pool);
  source([&](RecordedReport report) {
    planter.tell(report);
    replay.feed(std::move(report));
    for (Record& record : replay.take_records()) planter.read(std::move(record));
  });
  replay.finish();
  return std::move(planter.catches);
}

}  // namespace harborline::calibrate
