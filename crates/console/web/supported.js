// Says so if the browser is too old for the console, which would otherwise be blank. It uses nothing new itself.

if (!(Reflect.has([], "toSorted") && "AbortSignal" in window && "timeout" in AbortSignal)) {
  const note = document.createElement("h1");
  note.textContent =
    "This browser is too old for Echelon, and can't show orders or send a mayday. Use voice, and open this page in Chrome 110, Safari 16, Firefox 121 or later.";
  for (const page of document.querySelectorAll("#page")) page.replaceWith(note);
}
