// Questions to the panel, and a node's answers as one of it. They go by no roster, and tell of none.
#include "replica/replica.h"

namespace harborline::replica {

// Those of a charter that is in force, of one that is announced, and of the cluster file.
std::vector<NodeId> Replica::panel_nodes(const pb::Lineage& lineage) const {
  std::set<NodeId> nodes(context_.panel.begin(), context_.panel.end());
  for (const pb::Charter* charter : {&lineage.charter(), &lineage.next_charter()})
    std::ranges::copy(panel_in(*charter), std::inserter(nodes, nodes.end()));
  return {nodes.begin(), nodes.end()};
}

// Each question brings the fence of the copy's last vouch, so that a later panel has it too.
void Replica::ask_panel(const std::vector<NodeId>& nodes, pb::Marks marks, Duration gap) {
  if (has_copy_) marks.set_fence(raw(latest_takeover(pb::Lineage::VOUCHED, lineage_)));
  if (!context_.disk.failure() && hearing_.is_due(marks, gap, context_.now)) send_question(nodes, marks);
}

void Replica::send_question(const std::vector<NodeId>& nodes, const pb::Marks& marks) {
  pb::Message message;
  *message.mutable_question()->mutable_marks() = marks;
  message.mutable_question()->set_sent_us(context_.now.time_since_epoch().count());
  for (const NodeId node : nodes) {
    if (!context_.environment.is_revoked(node)) send_once_synced(node, message);
  }
}

void Replica::on_question(NodeId from, const pb::Question& question) {
  if (context_.disk.failure()) return;
  keep_marks(question.marks());
  pb::Message reply;
  *reply.mutable_answer()->mutable_marks() = marks_;
  reply.mutable_answer()->set_sent_us(question.sent_us());
  send_once_synced(from, std::move(reply));
}

void Replica::keep_marks(const pb::Marks& marks) {
  if (raise(marks, marks_)) store();
  raise_fence(Epoch{marks.fence()});
}

void Replica::on_answer(NodeId from, const pb::Question& answer) {
  const Instant asked_at{Duration{answer.sent_us()}};
  if (context_.disk.failure() || asked_at < context_.started || asked_at > context_.now) return;
  const pb::Marks& marks = answer.marks();
  hearing_.add(from, marks, asked_at);
  if (context_.is_on_panel()) keep_marks(marks);
  // If there were a floor, most of the panel would have shown it.
  if (context_.is_on_panel() && !marks_.has_floor() && hearing_.has_most(context_.panel, context_.now)) {
    marks_.mutable_floor();
    store();
  }
  raise_fence(Epoch{marks.fence()});
  if (auto* leading = std::get_if<Leading>(&role_)) return progress(*leading);
  if (auto* following = std::get_if<Following>(&role_); following && following->given_up)
    return consider_standing(*following);
  auto* standing = std::get_if<Standing>(&role_);
  if (standing == nullptr) return;
  if (standing->round > 0 && is_past_era(lineage_) && marks.claim().epoch() >= raw(promise_) &&
      marks.claim().nonce() != standing->nonce) {
    outbid_by_ = std::max(outbid_by_, Epoch{marks.claim().epoch()});
    standing->tied = true;
  }
  count_promises(*standing, false);
}

void Replica::catch_up_on_marks() {
  compare_marks_gap_ = kPulse;
  compare_marks_at_ = context_.now;
}

void Replica::compare_marks() {
  const std::size_t heard = hearing_.count(context_.panel, [](const pb::Marks&) { return true; });
  if (context_.disk.failure() || !context_.is_on_panel() ||
      (marks_.has_floor() && heard >= most_of(context_.panel))) {
    compare_marks_at_ = Instant::max();
    return;
  }
  compare_marks_at_ = context_.now + compare_marks_gap_;
  compare_marks_gap_ = std::min(2 * compare_marks_gap_, kAbsence);
  send_question(context_.panel, {});
}

}  // namespace harborline::replica
