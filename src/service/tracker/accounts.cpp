#include "tracker/accounts.h"

#include "tracker/disputes.h"

namespace harborline::tracker {
namespace {

// A sender's places give a velocity after the first, and rule out others after the second. Less lets a false
// velocity pass for longer, and more is later to bear out a true one.
constexpr float kGivenAfterS = 0.25F;
constexpr float kProvedAfterS = 0.45F;
// So many voters' accounts are gathered in every round, however slow they are.
constexpr std::size_t kFewVoters = 128;
// Fewer witnesses than this could be overturned by the next few reports.
constexpr int kManyWitnesses = 6;
constexpr std::size_t kFetchedAhead = 20;

std::span<const Subject> sighted_by(const Voter& voter) {
  return std::span(voter.subjects).first(voter.counted ? voter.sightings.size() : 0);
}

// Whether it has about as many witnesses as when its accounts were gathered, and nothing is in dispute.
bool is_settled(const Track& track, int accounts) {
  const Ballot& ballot = track.tally.ballot;
  return ballot.seen >= kManyWitnesses && ballot.seen > ballot.missed &&
         3 * std::abs(track.tally.seen_with_trials() - accounts) <= accounts && !track.rests_on_outvoted;
}

}  // namespace

bool Accounts::are_most_votes_new(const Voters& voters, Instant now) const {
  const std::size_t fresh =
      std::ranges::count_if(voters.all(), [&](const Voter& voter) { return voter.measured > all_gathered_; });
  return voters.all().size() <= kFewVoters + fresh * 3 / 2 || now - all_gathered_ >= kLongestInterval;
}

bool Accounts::has_lost_often(const Voter& voter) const {
  return kLeastLosses <= outvoted_tracks_ &&
         kLeastLosses <= std::ranges::count_if(sighted_by(voter), [&](Subject one) {
           return shelves_[one.slot].outvoted && shelves_[one.slot].generation == one.generation;
         });
}

// New shelves go after the old, whose room is taken back when all are gathered.
void Accounts::make_room(const Voters& voters, const Tracks& tracks, Instant now) {
  if (are_most_votes_new(voters, now)) {
    all_gathered_ = now;
    shelves_.clear();
    used_ = 0;
    any_outvoted_ = false;
  }
  outvoted_tracks_ = 0;
  shelves_.resize(tracks.slots());
  for (const Slot slot : tracks.in_id_order()) {
    Shelf& shelf = shelves_[slot];
    shelf.is_new = shelf.generation != tracks[slot].generation || !is_settled(tracks[slot], shelf.count);
    shelf.generation = tracks[slot].generation;
    shelf.outvoted = is_outvoted(tracks[slot]);
    outvoted_tracks_ += shelf.outvoted;
  }
  for (const Voter& voter : voters.all().first(used_ > 0 ? voters.all().size() : 0)) {
    if (!has_lost_often(voter)) continue;
    for (const Subject subject : sighted_by(voter)) shelves_[subject.slot].is_new = true;
  }
  for (const Slot slot : tracks.in_id_order()) {
    Shelf& shelf = shelves_[slot];
    if (!shelf.is_new) continue;
    shelf.first = std::exchange(used_, used_ + tracks[slot].tally.reporters);
    shelf.count = 0;
  }
  accounts_.resize(std::max<std::size_t>(accounts_.size(), used_));
}

void Accounts::gather(const Voters& voters, const Tracks& tracks, Instant now) {
  make_room(voters, tracks, now);
  // Votes have long left the cache, so all that are wanted are listed before any is read.
  struct Wanted {
    const Voter* voter;
    std::uint16_t index;
    Slot slot;
    bool outvoted;
  };
  thread_local std::vector<Wanted> wanted;
  std::size_t count = 0;
  for (const Voter& voter : voters.all()) hint_items(voter.subjects);
  for (const Voter& voter : voters.all()) {
    const bool outvoted = has_lost_often(voter);
    any_outvoted_ |= outvoted;
    wanted.resize(std::max(wanted.size(), count + kMaxClaims));
    for (std::uint16_t index = 0; const Subject subject : sighted_by(voter)) {
      wanted[count] = {&voter, index++, subject.slot, outvoted};
      count += shelves_[subject.slot].is_new & (shelves_[subject.slot].generation == subject.generation);
    }
  }
  const Forecast present = tracks.forecast(now);
  for (std::size_t at = 0; at < count; ++at) {
    const Wanted& later = wanted[std::min(at + kFetchedAhead, count - 1)];
    hint(later.voter->sightings[later.index]);
    hint(accounts_.data() + shelves_[later.slot].first + shelves_[later.slot].count + 1, 1);
    const Voter& voter = *wanted[at].voter;
    const SeenVote& vote = voter.sightings[wanted[at].index];
    if (vote.standing < Standing::kWitness) continue;
    const Claim& claim = vote.claim;
    Shelf& shelf = shelves_[vote.slot];
    Account& account = accounts_[shelf.first + shelf.count++];
    account.group = voter.sender.group;
    account.voter = &voter - voters.all().data();
    account.offset =
        claim.position - low_of(carried(present.motion(vote.slot), -in_seconds(now - voter.instant)));
    account.standpoint = voter.standpoint;
    account.variance = claim.variance;
    account.velocity = vote.is_told ? vote.course.told : claim.velocity;
    account.axis = claim.has_heading ? kDirections[claim.heading] : Vec2{};
    account.size = {claim.size.length, claim.size.width, claim.has_height ? claim.size.height : 0};
    account.kind = claim.kind;
    account.own_body = claim.own_body;
    account.is_like_it =
        (vote.counts >> (offsetof(Ballot, agreeing) / sizeof(std::int16_t) + kPlace) & 1) != 0;
    account.stacked = claim.stacked;
    account.on_trial = vote.standing == Standing::kOnTrial;
    account.outvoted = wanted[at].outvoted;
    account.has_velocity = vote.is_told || vote.course.watched_s > kGivenAfterS;
    account.moves_so = vote.course.watched_s > kProvedAfterS;
    if (vote.divided) {
      std::tie(account.size, account.axis, account.kind) = std::tuple(Size{}, Vec2{}, ObjectClass::kUnknown);
      account.has_velocity = account.moves_so = false;
    }
  }
}

}  // namespace harborline::tracker
