#include "link/outbox.h"

namespace harborline::link {
namespace {

// A round's changes are smaller than this, except in a crowd. A whole copy or a standby's patch is larger.
constexpr std::size_t kBulkBytes = 64 << 10;
// What a byte costs its region, against one of a commit. More is nearer to strict priority, under which the
// views or the copy that a region needs might never leave.
constexpr std::uint64_t kFleetingWeight = 4;
constexpr std::uint64_t kBulkWeight = 8;

}  // namespace

void Outbox::add(const Message& message, host::Delivery delivery, Instant now) {
  Stream& stream = streams_[message.region];
  stream.spent = std::max(stream.spent, turn_);
  const bool fleeting = delivery == host::Delivery::kFleeting;
  (fleeting ? stream.fleeting : stream.ordered)
      .push_back({message.kind, {message.body.begin(), message.body.end()}, now});
  ++messages_;
  bytes_ += message.body.size();
  if (fleeting) fleeting_bytes_ += message.body.size();
}

Bytes Outbox::pop(Stream& stream, bool fleeting) {
  std::deque<Waiting>& queue = fleeting ? stream.fleeting : stream.ordered;
  Bytes body = std::move(queue.front().body);
  queue.pop_front();
  --messages_;
  bytes_ -= body.size();
  if (fleeting) fleeting_bytes_ -= body.size();
  return body;
}

std::optional<Message> Outbox::take(Instant now) {
  taken_ = Bytes{};
  for (auto& [region, stream] : streams_) {
    for (; !stream.fleeting.empty() && now - stream.fleeting.front().added > kFleetingLife; ++dropped_)
      pop(stream, true);
  }
  if (empty()) {
    streams_.clear();
    return std::nullopt;
  }
  auto& [region, stream] = *std::ranges::min_element(
      streams_, {}, [](const auto& entry) { return std::pair(entry.second.empty(), entry.second.spent); });
  turn_ = stream.spent;
  const bool fleeting = stream.ordered.empty();
  Waiting& next = (fleeting ? stream.fleeting : stream.ordered).front();
  const std::uint64_t weight = fleeting ? kFleetingWeight : next.body.size() < kBulkBytes ? 1 : kBulkWeight;
  Message piece{next.kind, region, ByteView(next.body).subspan(next.taken_bytes)};
  if (!fleeting && piece.body.size() > kPieceBytes) {
    piece = {MessageKind::kPart, region, piece.body.first(kPieceBytes)};
    next.taken_bytes += kPieceBytes;
  } else {
    taken_ = pop(stream, fleeting);
  }
  stream.spent += weight * piece.body.size();
  return piece;
}

bool Joiner::add(const Message& message, const std::function<void(const Message&)>& deliver) {
  const bool is_part = message.kind == MessageKind::kPart;
  if (!is_part && !(may_wait(message.kind) && parts_.contains(message.region))) {
    deliver(message);
    return true;
  }
  Bytes& whole = parts_[message.region];
  if (whole.size() + message.body.size() > kMaxMessageBytes) return false;
  whole.insert(whole.end(), message.body.begin(), message.body.end());
  if (!is_part) deliver({message.kind, message.region, parts_.extract(message.region).mapped()});
  return true;
}

}  // namespace harborline::link
