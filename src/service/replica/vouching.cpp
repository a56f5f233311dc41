// An operator's vouch restarts a stuck region from the newest copy within reach. It is the one step that can
// lose a commit: one that only the disks out of reach had.
#include "base/error.h"
#include "replica/lineage.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// The members that are gone may have used epochs and generations that nobody within reach has heard of. A
// vouch leaps over them, so that frame numbers still rise and a member that returns finds itself left out.
constexpr std::uint32_t kVouchLeap = 1000;

using Endorsement = std::pair<const NodeId, Following::Endorsement>;

std::optional<Version> version_at(const Endorsement& entry) { return version_in(entry.second.doubt); }

}  // namespace

std::string Replica::vouch(VouchRecord record) {
  if (const auto& failure = context_.disk.failure()) throw Error("this node's disk has failed: {}", *failure);
  if (is_served(context_.now)) {
    if (!serving_epoch() || !state().contains({Table::kLoss}))
      throw Error("the region is being served, so there is nothing to vouch for");
    const std::string why = record.by + " vouches for its state";
    const std::uint32_t epoch = raw(promise_) + kVouchLeap;
    stand(Epoch{epoch - 1}, why, vouch_for_own_copy(std::move(record), Epoch{epoch}));
    return "the region's vehicles have weight again, with the records that are left";
  }
  const auto* following = std::get_if<Following>(&role_);
  if (!has_copy_ && following && std::ranges::none_of(following->endorsements, [](const Endorsement& entry) {
        return version_at(entry).has_value();
      })) {
    throw Error("no disk within reach has a copy of the region: restore a member's data, however old");
  }
  pb::Message message;
  write(record, *message.mutable_vouch());
  for (const NodeId member : other_members()) send(member, message);
  start_vouching(std::move(record));
  return "the region restarts in about a second, from the newest copy within reach";
}

void Replica::on_vouch(NodeId from, VouchRecord record) {
  if (std::holds_alternative<Out>(role_)) return;
  if (!is_served(context_.now)) return start_vouching(std::move(record));
  pb::Message reply;
  reply.mutable_served();
  send(from, std::move(reply));
}

// Every member within reach gives up, and so tells the others what it has.
void Replica::start_vouching(VouchRecord record) {
  if (vouching_ || context_.disk.failure()) return;
  note(fmt::format("{} vouches for the disks within reach: {}", record.by, record.reason));
  vouching_ = {std::move(record), context_.now + kVouchWait};
  lose_leader();
}

// The member with the newest copy acts. It goes on with one partner, and the region grows in the usual way.
void Replica::decide_vouch(VouchRecord record) {
  auto* following = std::get_if<Following>(&role_);
  if (!following || !following->given_up) return note("the vouch is dropped: the region has a leader");
  auto& heard = following->endorsements;
  std::erase_if(heard, [](const Endorsement& entry) { return !entry.second.sender.vote().is_stored; });
  const auto partner = std::ranges::max_element(heard, {}, version_at);
  if (!has_copy_ || (partner != heard.end() &&
                     std::pair(version_at(*partner), context_.self) > std::pair(version(), partner->first)))
    return;

  Epoch highest = promise_;
  record.given_up = other_members();
  for (const Endorsement& entry : heard) {
    highest = std::max(highest, Epoch{entry.second.doubt.promise()});
    if (version_at(entry)) std::erase(record.given_up, entry.first);
  }
  const std::optional<Sender> second =
      partner != heard.end() ? std::optional(partner->second.sender) : std::nullopt;
  roster_ = {roster_.generation + kVouchLeap, {context_.self}};
  if (second) roster_.nodes.push_back(second->node);
  promise_ = Epoch{raw(highest) + kVouchLeap};
  note(fmt::format("restarts from this disk, on {}'s word", record.by));
  forgive_losses(context_.environment.random());
  Leading& leading = lead(vouch_for_own_copy(std::move(record), promise_));
  if (second) {
    leading.peers.front().heard(*second, 0);
    leading.peers.front().admit_at_beat = 0;
    leading.peers.front().version = version();
  }
  progress(leading);
}

Changes Replica::vouch_for_own_copy(VouchRecord record, Epoch epoch) const {
  record.disk = context_.self;
  record.epoch = copy_.version().epoch;
  record.sequence = copy_.version().sequence;
  return {{{Table::kVouch, raw(epoch)}, stored(record)}, {{Table::kLoss}, std::nullopt}};
}

// The new epoch's lineage contradicts no commit of an earlier one.
void Replica::forgive_losses(std::uint64_t nonce) {
  lineage_.Clear();
  add_takeover(promise_, nonce, {promise_}, lineage_);
}

bool Replica::is_served(Instant now) const {
  if (const auto* leading = std::get_if<Leading>(&role_)) {
    const Duration interval = is_idle(*leading, now) ? kPulse : 0s;
    return leading->last_commit_started && now - *leading->last_commit_started < interval + kServed;
  }
  const auto* following = std::get_if<Following>(&role_);
  return following && following->heard_at && !following->given_up && !following->tested_disk;
}

}  // namespace harborline::replica
