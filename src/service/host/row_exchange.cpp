#include "host/row_exchange.h"

#include "base/contains.h"
#include "schema/message.h"

namespace harborline::host {
namespace {

// Between nodes, a page of this size comes at most this often. More fills a blank disk sooner, and takes more
// of a link from its reports.
constexpr std::size_t kPageBytes = 16 << 10;
constexpr Duration kPageGap = 50ms;
constexpr std::size_t kOperatorsPageBytes = 128 << 10;
// A node pushes to those that are a power of this away in the list of nodes. Less makes more links, and fewer
// steps to the farthest node.
constexpr std::size_t kStride = 4;
constexpr Duration kStoredWithin = 5s;
constexpr Duration kStorePoll = 5ms;

}  // namespace

RowExchange::RowExchange(Context& context, Feed& feed, std::shared_ptr<record::SharedRows> rows)
    : context_(context), feed_(feed), rows_(std::move(rows)), turn_(raw(context.self)) {
  follow_cluster();
}

void RowExchange::follow_cluster() {
  if (!is_first_lane()) return;
  const std::vector<NodeId> nodes = context_.cluster->active_nodes();
  const std::size_t own = std::ranges::find(nodes, context_.self) - nodes.begin();
  std::set<NodeId> peers;
  for (std::size_t step = 1; 2 * step <= nodes.size(); step *= kStride)
    peers.insert({nodes[(own + step) % nodes.size()], nodes[(own + nodes.size() - step) % nodes.size()]});
  ring_.assign(peers.begin(), peers.end());
  for (const RegionId region : context_.cluster->regions_of(context_.self))
    std::ranges::copy(context_.cluster->members_of(region), std::inserter(peers, peers.end()));
  peers.erase(context_.self);
  partners_.assign(peers.begin(), peers.end());
}

record::Rows RowExchange::merge(const record::Rows& rows, bool is_one_page_of_more) {
  record::Rows changed = rows_->merge(rows, is_one_page_of_more);
  if (!changed.empty()) context_.driver.store_rows();
  return changed;
}

void RowExchange::add(const record::Rows& rows, std::span<const NodeId> fellows) {
  const record::Rows news = merge(rows);
  push(news, fellows, context_.self, Delivery::kOrdered);
  std::vector<NodeId> others = ring_;
  std::erase_if(others, [&](NodeId node) { return contains(fellows, node); });
  push(news, others, context_.self, Delivery::kFleeting);
}

void RowExchange::push(const record::Rows& rows, std::span<const NodeId> nodes, NodeId but,
                       Delivery delivery) {
  if (rows.empty()) return;
  peer::Rows message;
  message.set_pushed(schema::field_of(record::pack(rows)));
  for (const NodeId node : nodes) {
    if (node != but) send(node, message, delivery);
  }
}

void RowExchange::compare_with_a_peer() {
  if (partners_.empty() || fetch_ || rows_->read(std::mem_fn(&record::RowTable::size)) == 0) return;
  peer::Rows message;
  message.set_digest(rows_->read(std::mem_fn(&record::RowTable::digest)));
  for (std::size_t passed = 0; passed < partners_.size(); ++passed) {
    const NodeId node = partners_[turn_++ % partners_.size()];
    if (contains(ring_, node) || context_.driver.has_link(node)) return send(node, std::move(message));
  }
}

void RowExchange::compare_with(std::span<const NodeId> nodes) {
  peer::Rows message;
  message.set_digest(rows_->read(std::mem_fn(&record::RowTable::digest)));
  for (const NodeId node : nodes) {
    if (node != context_.self) send(node, message);
  }
}

void RowExchange::ask(NodeId node, std::uint32_t first_slice, bool wants_hashes) {
  peer::Rows message;
  peer::Rows::Want& want = *message.mutable_want();
  const record::SliceHashes hashes = rows_->read(std::mem_fn(&record::RowTable::hashes));
  want.mutable_hashes()->Assign(hashes.begin(), hashes.end());
  want.set_first_slice(first_slice);
  want.set_wants_hashes(wants_hashes);
  send(node, std::move(message));
}

void RowExchange::on_message(NodeId from, const peer::Rows& message, Instant now) {
  const auto rows_in = [](const std::string& packed) {
    return record::unpack_rows(schema::bytes_in(packed)).value_or(record::Rows{});
  };
  if (message.has_pushed()) {
    push(merge(rows_in(message.pushed())), ring_, from, Delivery::kFleeting);
  } else if (message.has_digest()) {
    if (!fetch_ && message.digest() != rows_->read(std::mem_fn(&record::RowTable::digest)))
      ask(from, 0, true);
  } else if (message.has_want()) {
    const record::SliceHashes theirs(message.want().hashes().begin(), message.want().hashes().end());
    const record::Page page = rows_->read([&](const record::RowTable& table) {
      return table.page(theirs, message.want().first_slice(), kPageBytes);
    });
    peer::Rows reply;
    reply.mutable_page()->set_rows(schema::field_of(record::pack(page.rows)));
    if (page.next) reply.mutable_page()->set_next(*page.next);
    if (!page.rows.empty()) send(from, std::move(reply));
    if (message.want().wants_hashes() && !fetch_) ask(from, 0, false);
  } else if (message.has_page()) {
    const record::Rows news = merge(rows_in(message.page().rows()), message.page().has_next());
    // The peers of a node that was far behind have the rows already.
    if (news.size() <= record::Row::kMostOpen) push(news, ring_, from, Delivery::kFleeting);
    if (message.page().has_next() && !fetch_) fetch_ = {from, message.page().next(), now + kPageGap};
  }
}

void RowExchange::send(NodeId to, peer::Rows body, Delivery delivery) {
  peer::Message message;
  *message.mutable_rows() = std::move(body);
  // 0.7.0 passes over a reply to no session, and would count a message with no body that it knows as
  // malformed.
  if (context_.cluster->format < kFormatOfRows) message.mutable_reply();
  context_.send(to, Lane{}.address(), message, delivery);
}

void RowExchange::answer(const Asker& asker, const AskRows& question) {
  if (!is_first_lane()) return;
  RowsReply reply = rows_->read([&](const record::RowTable& table) {
    record::Page page = table.page(question.hashes, question.first_slice, kOperatorsPageBytes);
    return RowsReply{std::move(page.rows), page.next, table.hashes()};
  });
  for (const auto& [vehicle, row] : rows_->unstored().rows) reply.unstored.push_back(vehicle);
  feed_.reply(asker, std::move(reply));
}

void RowExchange::take(const Asker& asker, const OfferRows& offer, Instant now) {
  if (!is_first_lane()) return;
  push(merge(offer.rows), ring_, context_.self, Delivery::kFleeting);
  offers_.push_back({asker, rows_->revision(), now + kStoredWithin});
}

RowsSummary RowExchange::summary() const {
  return rows_->read([this](const record::RowTable& table) {
    return RowsSummary{table.digest(), table.size(), rows_->has_stored(rows_->revision())};
  });
}

Instant RowExchange::work(Instant now) {
  if (fetch_ && now >= fetch_->at) {
    ask(fetch_->from, fetch_->first_slice, false);
    fetch_.reset();
  }
  std::erase_if(offers_, [&](const Offer& offer) {
    const bool is_stored = rows_->has_stored(offer.revision);
    if (!is_stored && now < offer.fails_at) return false;
    feed_.reply(offer.asker,
                is_stored ? ReplyBody{Done{}} : ReplyBody{Failed{"its disk has not taken the rows"}});
    return true;
  });
  return std::min(fetch_ ? fetch_->at : Instant::max(), offers_.empty() ? Instant::max() : now + kStorePoll);
}

}  // namespace harborline::host
