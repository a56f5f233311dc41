// An operator's vouch restarts a stuck region from the newest copy within reach. It is the one step that can
// lose a commit: one that only the disks out of reach had.
#include "base/codec.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// The members that are gone may have used epochs and generations that nobody within reach has heard of. A
// vouch leaps over them, so that frame numbers still rise and a member that returns finds itself unseated.
constexpr std::uint32_t kVouchLeap = 1000;

}  // namespace

std::string Replica::vouch(VouchRecord record) {
  if (const auto& failure = context_.disk.failure()) throw Error("this node's disk has failed: {}", *failure);
  if (is_served(context_.now)) throw Error("the region is being served, so there is nothing to vouch for");
  const auto* recovering = std::get_if<Recovering>(&role_);
  if (recovering && !newest_copy(*recovering)) {
    throw Error("no disk within reach has a copy of the region: restore a member's data, however old");
  }
  start_vouching(std::move(record));
  return "the region restarts in about a second, from the newest copy within reach";
}

// Earlier answers may be from nodes that have since gone, so it asks afresh.
void Replica::start_vouching(VouchRecord record) {
  const auto* recovering = std::get_if<Recovering>(&role_);
  if (is_served(context_.now) || (recovering && recovering->vouching)) return;
  note(fmt::format("{} vouches for the disks within reach: {}", record.by, record.reason));
  start_recovery().vouching = {std::move(record), context_.now + kVouchWait};
}

void Replica::decide_vouch(Recovering& recovering, VouchRecord record) {
  const std::optional<NodeId> newest = newest_copy(recovering);
  if (!newest) return note("the vouch is dropped: no disk within reach has a copy");
  if (is_served(context_.now)) return note("the vouch is dropped: the region is being served");
  if (*newest != context_.self) return send(*newest, record);

  record.disk = context_.self;
  record.epoch = copy_.version().epoch;
  record.sequence = copy_.version().sequence;
  record.given_up = roster_.nodes();
  std::erase_if(record.given_up, [&](NodeId node) { return version_at(recovering, node).has_value(); });

  // It goes on as a pair, with the other as a newcomer, and grows to three in the usual way.
  Roster roster{roster_.generation + kVouchLeap};
  std::ranges::copy_if(roster_.seats, std::back_inserter(roster.seats),
                       [this](const Seat& seat) { return seat.node == context_.self; });
  const auto partner = std::ranges::max_element(
      recovering.answers, {}, [&](const auto& entry) { return version_at(recovering, entry.first); });
  if (partner != recovering.answers.end()) roster.seats.push_back({partner->first, roster.generation});

  promise_ = Epoch{raw(highest_promise(recovering)) + kVouchLeap};
  roster_ = roster;
  membership_ = {roster};
  note(fmt::format("restarts from this disk, on {}'s word", record.by));
  lead({{Key{Table::kVouch, raw(promise_)}, encode(record)}});
}

bool Replica::is_served(Instant now) const {
  const auto lately = [now](std::optional<Instant> time) { return time && now - *time < kServed; };
  if (const auto* leading = std::get_if<Leading>(&role_)) return lately(leading->last_commit_started);
  if (const auto* following = std::get_if<Following>(&role_)) return lately(following->heard_at);
  const auto* recovering = std::get_if<Recovering>(&role_);
  return recovering != nullptr && lately(recovering->served_at);
}

}  // namespace harborline::replica
