#pragma once

#include <functional>
#include <memory>

#include "judge/dossier.h"
#include "sight/examination.h"
#include "sight/skyline.h"

namespace harborline::judge {

struct Scales;

// Watches one region's judge, to fit a model. Calls come on the region's thread.
class Observer {
 public:
  virtual ~Observer() = default;

  // If so, the judge sets trust and raises flags as it would with no observer, and gives no samples.
  virtual bool blames() const { return false; }
  // A sample of the views of objects that two others see, listed or not. Only a truck or bus has a close one.
  virtual void sample(const Examination& examination, const Look& look, const sight::View& view,
                      const sight::CloseView* close) = 0;
  // Each report, once it is judged, with what it counted for and the dossier that it left.
  virtual void judged(const Examination& examination, const Scales& scales, const Dossier& dossier) = 0;
};

using ObserverMaker = std::function<std::unique_ptr<Observer>()>;

}  // namespace harborline::judge
