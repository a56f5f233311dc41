#include "tracker/parties.h"

namespace harborline::tracker {
namespace {

constexpr int kHeadsToVerify = 3;
// One witness apart from the rest is far more often in error than the only one to see a second object.
constexpr int kHeadsToShow = 2;
constexpr std::uint8_t kRoundsBacked = kThirdMayLapse / kShortestInterval;
// A split counts for as many rounds as it has lasted, up to this, and then shows as two objects. Fewer lets
// noise verify two people, and show one twice.
constexpr int kMostRoundsSplit = 5;

// Sightings of one person lie within so many times their usual error of each other, and always within the
// second. Fewer leaves more real people unverified, and more takes more neighbours for one.
constexpr float kOnePersonErrors = 6;
constexpr float kOnePersonM = 0.6F;
// The usual error is the median of at least so many.
constexpr std::size_t kLeastErrors = 9;
// The share of each round in a witness's mean offset. Noise averages out of that, and a neighbour doesn't.
constexpr float kOffsetGain = 0.2F;
// Two parties show as two people if they are so many of their variances apart. Fewer doubles more who are
// one.
constexpr float kApartVariances = 2.5F;
// A long vehicle's sighting may be this far outside its box. More counts what is in the next lane.
constexpr float kBesideTheBoxM = 0.8F;

// Two witnesses are on one level if they share one in so many of the shorter list's other objects. More lets
// chance join two levels, and fewer parts those who see little of the same.
constexpr std::size_t kObjectsPerShared = 5;
// Witnesses this near each other, on one side of an object, would share something if they were on one level.
constexpr float kInCompanyM = 30;
// The work grows with the square of the witnesses, and so many are taken for one party.
constexpr std::size_t kMostParted = 24;

// How far the sightings here now lie from their objects.
float usual_error_m(const Accounts& accounts, const Tracks& tracks) {
  thread_local std::vector<float> errors_m2;
  errors_m2.clear();
  for (const Slot slot : tracks.in_id_order()) {
    const std::span<const Account> witnesses = accounts.of(slot, tracks[slot]);
    for (const Account& one : witnesses.first(witnesses.size() < 3 ? 0 : 3))
      errors_m2.push_back(norm_squared(one.offset));
  }
  if (errors_m2.size() < kLeastErrors) return INFINITY;
  const auto middle = errors_m2.begin() + std::ssize(errors_m2) / 2;
  std::ranges::nth_element(errors_m2, middle);
  return std::sqrt(*middle);
}

// Whether a track of this sighting alone would be taken for the same object. People are compared with each
// other instead, since the mean of two is on neither.
bool is_of(const Account& one, const Track& track) {
  if (one.on_trial || !one.is_like_it || (!one.own_body && kSorts[raw(one.kind)] == track.other_sort))
    return false;
  if (is_small(track.family) || norm_squared(one.offset) < square(track.parameters().merge_m)) return true;
  const Size size{std::max(track.shown_size.length, one.size.length), track.shown_size.width};
  return (one.own_body || size.length >= kLongestCarM) &&
         Footprint{{}, track.has_heading ? track.axis() : Vec2{}, size}.distance_to(one.offset) <
             kBesideTheBoxM;
}

std::span<const Subject> sighted_by(const Voter& voter) {
  return std::span(voter.subjects).first(voter.sightings.size());
}

}  // namespace

void Parties::smooth(std::vector<Member>& members, std::span<const Member> before) {
  for (Member& member : members) {
    const auto last = std::ranges::find(before, member.group, &Member::group);
    if (last != before.end()) member.offset = last->offset + (member.offset - last->offset) * kOffsetGain;
  }
}

// Takes out the most that lie round one of them.
Parties::Party Parties::take_neighbours(std::vector<Member>& members, float within_m) {
  const auto near = [within_m](Vec2 place) {
    return [=](const Member& other) { return norm_squared(other.offset - place) <= square(within_m); };
  };
  Party party;
  Vec2 middle;
  for (const Member& one : members) {
    const auto heads = static_cast<int>(std::ranges::count_if(members, near(one.offset)));
    if (heads > party.heads) std::tie(party.heads, middle) = std::pair(heads, one.offset);
    if (heads == std::ssize(members)) break;
  }
  for (const Member& one : members) {
    if (!near(middle)(one)) continue;
    party.offset += one.offset * (1 / static_cast<float>(party.heads));
    party.variance += one.variance / static_cast<float>(party.heads);
  }
  std::erase_if(members, near(middle));
  return party;
}

// Takes out the last, and all that are linked to it by the other things that they list, themselves included.
Parties::Party Parties::take_company(std::vector<Member>& members, Slot slot, const Voters& voters,
                                     const Tracks& tracks) {
  Party party;
  for (std::size_t left = members.size() - !members.empty(); left < members.size(); ++party.heads) {
    const std::span<const Subject> own = sighted_by(voters.all()[members.back().voter]);
    party.offset += (members.back().offset - party.offset) * (1 / static_cast<float>(party.heads + 1));
    standpoints_.push_back(voters.all()[members.back().voter].standpoint);
    members.pop_back();
    if (left == 0) continue;
    listed_.assign(tracks.slots(), false);
    for (const Subject one : own)
      listed_[one.slot] = one.slot != slot && tracks.holds(one.slot, one.generation);
    for (std::size_t index = left; index-- > 0;) {
      const std::span<const Subject> theirs = sighted_by(voters.all()[members[index].voter]);
      const std::size_t shared = std::ranges::count_if(
          theirs, [&](Subject one) { return listed_[one.slot] && tracks.holds(one.slot, one.generation); });
      if (shared > 0 && shared * kObjectsPerShared >= std::min(own.size(), theirs.size()) - 1)
        std::swap(members[index], members[--left]);
    }
  }
  return party;
}

// The larger comes first.
std::array<Parties::Party, 2> Parties::parties_of(std::span<const Account> accounts, Slot slot,
                                                  float one_person_m, Split& split, const Voters& voters,
                                                  const Tracks& tracks) {
  const Track& track = tracks[slot];
  members_.clear();
  bool stacked = false;
  bool may_be_neighbours = is_small(track.family);
  for (const Account& one : accounts) {
    if (!is_of(one, track)) continue;
    members_.push_back({one.group, one.voter, one.offset, one.variance});
    stacked |= one.stacked;
    may_be_neighbours &= !is_group(one.kind, one.size);
  }
  const auto all = static_cast<int>(members_.size());
  std::array<Party, 2> parties{Party{all}};
  if (all < kHeadsToVerify || members_.size() > kMostParted) return parties;
  if (may_be_neighbours) {
    smooth(members_, split.members);
    split.members = members_;
    parties = {take_neighbours(members_, one_person_m), take_neighbours(members_, one_person_m)};
    // The tail of one scattered party is no second.
    if (norm(parties[0].offset - parties[1].offset) < one_person_m) parties[1] = {};
    // What their own errors explain may be a second person, so it verifies nothing, but none is shown.
    if (norm_squared(parties[0].offset - parties[1].offset) <
        kApartVariances * (parties[0].variance + parties[1].variance))
      parties[1].heads = std::min(parties[1].heads, kHeadsToShow - 1);
    members_ = split.members;
  }
  if (!stacked || parties[0].heads < kHeadsToVerify || parties[1].heads >= kHeadsToShow) return parties;
  // Those whom the object hides from each other, or who are far apart, share nothing on one level either.
  const Vec2 place = tracks.position(slot, track.seen);
  const auto are_in_company = [place](Vec2 one, Vec2 other) {
    return dot(one - place, other - place) > 0 && norm(one - other) < kInCompanyM;
  };
  std::array<Party, 2> levels{};
  bool are_parted = false;
  for (standpoints_.clear(); !members_.empty();) {
    const std::size_t before = standpoints_.size();
    const Party party = take_company(members_, slot, voters, tracks);
    const std::span<const Vec2> taken = standpoints_;
    are_parted |= std::ranges::any_of(taken.first(before), [&](Vec2 one) {
      return std::ranges::any_of(taken.subspan(before),
                                 [&](Vec2 other) { return are_in_company(one, other); });
    });
    if (party.heads > levels[1].heads) levels[1] = party;
    if (levels[1].heads > levels[0].heads) std::swap(levels[0], levels[1]);
  }
  levels[0].heads = std::min(levels[0].heads, parties[0].heads);
  return are_parted ? levels : parties;
}

void Parties::settle(const Accounts& accounts, const Voters& voters, Tracks& tracks) {
  const float one_person_m = std::max(kOnePersonErrors * usual_error_m(accounts, tracks), kOnePersonM);
  absl::erase_if(splits_, [&](const auto& entry) { return tracks.find(entry.first) == kNoSlot; });
  thread_local Split none;
  for (const Slot slot : tracks.in_id_order()) {
    if (!accounts.are_new(slot)) continue;
    Track& track = tracks[slot];
    const auto found = splits_.find(track.id);
    none.members.clear();
    Split* split = found != splits_.end() ? &found->second : &none;
    const std::span<const Account> witnesses = accounts.of(slot, track);
    const auto parties = parties_of(witnesses, slot, one_person_m, *split, voters, tracks);
    const bool is_backed = parties[0].heads >= kHeadsToVerify;
    const bool is_split = !is_backed && parties[1].heads > 0;
    track.rounds_backed = is_backed ? kRoundsBacked : std::max(track.rounds_backed - 1, 0);
    track.rounds_split = std::clamp(track.rounds_split + (is_split ? 1 : -1), 0, kMostRoundsSplit);
    track.shown_by_several &= track.rounds_backed > 0 && track.rounds_split == 0;
    // In a queue few can see a car at all, so two sensors that lose it together are a majority. Two that have
    // seen it for long enough to be denied shield it as three do.
    // A new leader's deniers need that long again, but meanwhile two keep up a shield that it inherited.
    const bool is_heard =
        track.rounds >= kRoundsToConfirm || (track.confirmable && track.rounds_unrefutable > 0);
    if (parties[0].heads >= 2 && parties[0].heads > track.tally.ballot.covered && is_heard)
      track.rounds_unrefutable = kCorroboration / kShortestInterval + 1;
    if (split == &none) {
      if (parties[1].heads == 0) continue;
      split = &(splits_[track.id] = none);
    }
    const bool has_second = parties[1].heads >= kHeadsToShow;
    split->rounds = std::clamp(split->rounds + (has_second ? 1 : -1), 0, kMostRoundsSplit);
    if (has_second) split->parties = parties;
    if (split->rounds == kMostRoundsSplit && split->second_id == ObjectId{})
      split->second_id = tracks.ids().next();
    if (split->rounds == 0) split->second_id = {};
  }
}

bool Parties::amend(std::vector<SceneObject>& objects) const {
  const auto tracked = std::ssize(objects);
  for (const auto& [id, split] : splits_) {
    if (split.second_id == ObjectId{}) continue;
    const auto end = objects.begin() + tracked;
    const auto first = std::ranges::lower_bound(objects.begin(), end, id, {}, &SceneObject::id);
    if (first == end || first->id != id) continue;
    SceneObject second = *first;
    first->position += split.parties[0].offset;
    second.position += split.parties[1].offset;
    second.id = split.second_id;
    std::tie(second.status, second.borne_out) = std::pair(Status::kUnverified, BorneOut{});
    second.witnesses = std::min<int>(second.witnesses, split.parties[1].heads - 1);
    objects.push_back(second);
  }
  if (std::ssize(objects) == tracked) return true;
  std::ranges::sort(objects.begin() + tracked, objects.end(), {}, &SceneObject::id);
  const bool has_room = objects.size() <= kMaxSceneObjects;
  objects.resize(std::min(objects.size(), kMaxSceneObjects));
  std::ranges::inplace_merge(objects, objects.begin() + tracked, {}, &SceneObject::id);
  return has_room;
}

void Parties::clear() { splits_.clear(); }

}  // namespace harborline::tracker
