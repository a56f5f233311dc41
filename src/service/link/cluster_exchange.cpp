#include "link/cluster_exchange.h"

#include "base/codec.h"
#include "cluster/change.h"

namespace harborline::link {
namespace {

// Bigger pieces cross a long link sooner, and hold up its other messages for longer.
constexpr std::size_t kPieceBytes = 128 << 10;
// How long one peer has to send its first piece. Longer spares a slow network copies, and waits longer for a
// dead peer.
constexpr Duration kAskNextAfter = 250ms;
// And each later piece, since another peer would start again from the first.
constexpr Duration kStalledAfter = 2s;
// Long enough to check the largest file. A peer that falls silent holds up operators' orders for this long.
constexpr Duration kBehindFor = 5s;

// More fill a fast link better, and on a slow one delay the first whole copy and every other message.
constexpr std::size_t kMaxBytesInFlight = 2 * kPieceBytes;
// A peer that has not asked for more by then gives up its turn, and later counts as gone.
constexpr Duration kTurnLasts = 3s;
constexpr Duration kTakerGoneAfter = 10s;

struct Wanted {
  cluster::Edition edition;
  std::uint64_t offset = 0;
  cluster::Edition held;

  void fields(auto& io) { io(edition, offset, held); }
};

struct Piece {
  cluster::Edition edition;
  Bytes bytes;
  bool last = false;
  bool of_change = false;

  void fields(auto& io) { io(edition, bytes, last, of_change); }
};

ByteView piece_at(ByteView whole, std::size_t offset) {
  return whole.subspan(offset, std::min(whole.size() - offset, kPieceBytes));
}

void send_now(Connection& connection, MessageKind kind, const auto& body) {
  connection.send({.kind = kind, .body = encode(body)});
  connection.flush();
}

}  // namespace

void dismiss(Connection& connection, const wire::PublicKey& key, const cluster::Cluster& cluster) {
  const auto dismissal = cluster.dismissals.find(key);
  if (dismissal == cluster.dismissals.end()) return connection.abort("it is not in the cluster file");
  connection.part({.kind = MessageKind::kDismissal, .body = dismissal->second}, "it is revoked");
}

void ClusterExchange::announce(Connection& connection, bool stored) const {
  connection.use_format(own_.cluster->format);
  send_now(connection, MessageKind::kHaveCluster, Announcement{own_.edition, stored});
}

void ClusterExchange::hear(Connection& connection, const Message& message) {
  if (message.kind == MessageKind::kWantCluster) return take_request(connection, message.body);
  if (message.kind == MessageKind::kCluster) return take_piece(connection, message.body);
  if (message.kind == MessageKind::kDismissal) {
    handlers_.on_dismissal(decode<wire::Signature>(message.body).value_or(wire::Signature{}));
    return connection.abort("it says that this key is revoked");
  }
  if (const auto announced = decode<Announcement>(message.body))
    take_announcement(connection, announced->edition);
}

void ClusterExchange::take_announcement(Connection& connection, const cluster::Edition& edition) {
  if (edition == own_.edition) {
    forget_taker(connection);
    send_pieces();
  }
  if (!edition.is_news_to(own_.edition)) return;
  news_heard_[edition] = read_clocks().mono;
  // A peer sends only the file that it has now.
  const auto is_withdrawn = [&](const Offer& offer) {
    return offer.connection.lock().get() == &connection && offer.edition != edition;
  };
  const bool any_withdrawn = std::erase_if(offers_, is_withdrawn) > 0;
  offers_.push_back({connection.weak_from_this(), edition});
  if (!asking_ || any_withdrawn) ask_next();
}

void ClusterExchange::take_request(Connection& connection, ByteView request) {
  const auto wanted = decode<Wanted>(request);
  if (!wanted || wanted->edition != own_.edition) return;
  if (taken_.edition != own_.edition) {
    takers_.clear();
    taken_ = {.bytes = own_.bytes, .edition = own_.edition, .change = own_.change};
  }
  const Bytes& whole =
      taken_.change && taken_.change->from == wanted->held ? taken_.change->bytes : *taken_.bytes;
  if (wanted->offset >= whole.size()) return;
  forget_taker(connection);
  takers_.push_back({connection.weak_from_this(), whole, wanted->offset});
  send_pieces();
}

void ClusterExchange::forget_taker(const Connection& connection) {
  std::erase_if(takers_, [&](const Taker& taker) { return taker.connection.lock().get() == &connection; });
}

void ClusterExchange::send_pieces() {
  const Instant now = read_clocks().mono;
  std::erase_if(takers_, [&](const Taker& taker) {
    return taker.connection.expired() || (taker.sent && now - *taker.sent > kTakerGoneAfter);
  });
  std::ranges::stable_sort(takers_, std::greater{}, &Taker::offset);
  std::size_t in_flight = 0;
  for (const Taker& taker : takers_)
    in_flight +=
        taker.sent && now - *taker.sent < kTurnLasts ? piece_at(taker.whole, taker.offset).size() : 0;
  for (Taker& taker : takers_) {
    if (taker.sent) continue;
    const ByteView piece = piece_at(taker.whole, taker.offset);
    in_flight += piece.size();
    if (in_flight > kMaxBytesInFlight) break;
    taker.sent = now;
    send_now(*taker.connection.lock(), MessageKind::kCluster,
             Piece{taken_.edition,
                   {piece.begin(), piece.end()},
                   taker.offset + piece.size() == taker.whole.size(),
                   taker.whole.data() != taken_.bytes->data()});
  }
  if (takers_.empty()) return;
  send_timer_.expires_after(kAskNextAfter);
  send_timer_.async_wait([this](asio::error_code moved) {
    if (!moved) send_pieces();
  });
}

void ClusterExchange::take_piece(Connection& connection, ByteView body) {
  const auto piece = decode<Piece>(body);
  const auto offer = std::ranges::find_if(offers_, [&](const Offer& each) {
    return piece && each.asked && each.edition == piece->edition &&
           each.connection.lock().get() == &connection;
  });
  if (!piece || offer == offers_.end()) return;
  if (offer->received.size() > cluster::kMaxJoinedFileBytes)
    return connection.abort("its cluster file has no end");
  news_heard_[offer->edition] = read_clocks().mono;
  offer->asked = false;
  offer->received.insert(offer->received.end(), piece->bytes.begin(), piece->bytes.end());
  if (piece->last) {
    std::optional<Bytes> file = piece->of_change ? cluster::apply_change(*offer->held.bytes, offer->received)
                                                 : std::move(offer->received);
    offers_.erase(offer);
    source_ = nullptr;
    ask_next_after(kAskNextAfter);
    if (!file) return connection.abort("its change of the cluster file is damaged");
    handlers_.on_file(std::move(*file));
  } else if (source_ == nullptr || source_ == &*offer) {
    source_ = &*offer;
    ask(*offer);
    ask_next_after(kStalledAfter);
  }
}

void ClusterExchange::own_changed() {
  if (taken_.edition != own_.edition) {
    takers_.clear();
    taken_ = {};
  }
  std::erase_if(news_heard_, [&](const auto& heard) { return !heard.first.is_news_to(own_.edition); });
  ask_next();
}

bool ClusterExchange::is_behind() const {
  return std::ranges::any_of(
      news_heard_, [](const auto& heard) { return read_clocks().mono - heard.second < kBehindFor; });
}

void ClusterExchange::ask(Offer& offer) {
  offer.asked = true;
  if (offer.received.empty()) offer.held = {.bytes = own_.bytes, .edition = own_.edition};
  if (const auto connection = offer.connection.lock())
    send_now(*connection, MessageKind::kWantCluster,
             Wanted{offer.edition, offer.received.size(), offer.held.edition});
}

void ClusterExchange::ask_next() {
  source_ = nullptr;
  std::erase_if(offers_, [&](const Offer& offer) {
    const auto connection = offer.connection.lock();
    return !offer.edition.is_news_to(own_.edition) || !connection || !connection->can_send();
  });
  const auto idle = std::ranges::find(offers_, false, &Offer::asked);
  asking_ = idle != offers_.end();
  if (!asking_) return;
  ask(*idle);
  ask_next_after(kAskNextAfter);
}

void ClusterExchange::ask_next_after(Duration delay) {
  asking_ = true;
  timer_.expires_after(delay);
  timer_.async_wait([this](asio::error_code moved) {
    if (!moved) ask_next();
  });
}

}  // namespace harborline::link
