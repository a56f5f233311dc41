// How a replica gives up its copy. None goes until it has been compared with the lineage of the state that
// the region goes on with, and one that had more is kept aside.
#include "base/contains.h"
#include "base/error.h"
#include "replica/doubt.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

// The next write erases it from the disk.
void Replica::give_up_copy(Loss loss, const Changes& kept) {
  if (loss != Loss::kNone && has_copy_) {
    note("this copy may have commits that the region lacks, so it is kept in a folder named superseded-TIME");
    keep_remains(loss, kept);
    auto whole = std::make_shared<Changes>();
    for (const auto& [key, value] : state()) whole->push_back({key, value});
    superseded_ = std::make_shared<const DiskWrite>(
        DiskWrite{.region = region_, .header = schema::serialize(header()), .changes = std::move(whole)});
  }
  has_copy_ = false;
  copy_ = {};
  decided_in_ = {};
  last_sliced_.reset();
}

// Only a sole member itself can make a newer roster, so its disk is old.
void Replica::disown_lone_history() {
  if (has_copy_ && is_sole_member() && !context_.disk.failure()) disown_history();
}

// The copy has a history of its own, which must not win by its epoch. It remembers any commit that did more
// than open that.
void Replica::disown_history() {
  const auto& takeovers = lineage_.takeovers();
  if (!takeovers.empty() && copy_.version().sequence == takeovers.rbegin()->adopted().sequence() + 1)
    committed_.Clear();
  give_up_copy(Loss::kForgiven);
  begin_life();
  store({}, true);
}

void Replica::leave() {
  role_ = Out{};
  leader_.reset();
  vouching_.reset();
  download_.drop_offers();
  if (!has_copy_ && !committed_.has_version()) return;
  role_ = Out{.wake_at = context_.now};
  if (context_.disk.failure()) return;
  begin_life();
  store();
}

bool Replica::is_leaving() const {
  const auto* out = std::get_if<Out>(&role_);
  return out && out->wake_at != Instant::max();
}

void Replica::tick(Out& out) {
  out.wake_at = context_.now + kLongestRetry;
  pb::Message message;
  *message.mutable_farewell() = header();
  for (const NodeId member : other_members()) send(member, message);
}

void Replica::on_farewell(const Sender& sender, const pb::Header& left) {
  if (!serving_epoch() || contains(membership_.voters(), sender.node)) return;
  const Knowledge known{left.lineage(), left.committed(), version_in(left), unchanged_since(left)};
  const Loss loss = loss_in(lineage_, known);
  if (loss == Loss::kAlarming && !state().contains({Table::kLoss}))
    return own_to_loss(name(sender.node),
                       Epoch{std::max(left.committed().version().epoch(), left.version().epoch())});
  pb::Message reply;
  reply.mutable_release()->set_life(sender.life);
  reply.mutable_release()->set_had_more(loss != Loss::kNone);
  reply.mutable_release()->set_may_have_had_more(loss == Loss::kNone && may_have_lost(lineage_, known));
  send(sender.node, std::move(reply));
}

void Replica::own_to_loss(const std::string& witness, Epoch known_to_it) {
  stand(std::max(promise_, known_to_it), witness + " knows of commits that are lost", {{kDoubtKey}});
}

// The region puts all that it has on probation, which allows for any loss before this epoch. Under format 5 a
// node of 0.7.0 may lead next, or have the only copy of a flag, so a loss also raises that release's alarm.
void Replica::begin_doubt(bool is_loss_known, Changes& opening) {
  note("may have lost records, so its vehicles must earn their weight again");
  opening.push_back(doubt_from(promise_));
  if (context_.environment.has_format_of_rows()) {
    lineage_.set_forgiven_below(raw(promise_));
  } else if (is_loss_known) {
    opening.push_back({{Table::kLoss}, Bytes{}});
  }
}

// The header stays, to send a member that returns even later on to the newer roster.
void Replica::on_release(const pb::Release& release) {
  if (!is_leaving() || release.life() != life_) return;
  role_ = Out{};
  if (context_.disk.failure()) return;
  if (!release.had_more()) note(fmt::format("has moved to {}, so this copy is erased", names(roster_.nodes)));
  if (release.may_have_had_more()) keep_remains(Loss::kNone, {});
  give_up_copy(release.had_more() ? Loss::kForgiven : Loss::kNone);
  lineage_.Clear();
  committed_.Clear();
  begin_life();
  store({}, true);
}

}  // namespace harborline::replica
